package dev.holdfast.simulator.mail;

import static dev.holdfast.simulator.core.Promise.MESSAGES_OUTLIVE_A_LOSS;

import dev.holdfast.simulator.mail.Mail.Contents;
import dev.holdfast.simulator.mail.Mail.Letter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/** Compares what mailboxes have sent with what they have received, and forgives only a loss. */
public final class MailAudit {
  private final Map<String, Long> lastSerialBeforeLoss = new HashMap<>();

  /** Notes that a mailbox may have forgotten the messages up to this serial number. */
  public void noteLoss(String mailbox, long lastSerial) {
    lastSerialBeforeLoss.put(mailbox, lastSerial);
  }

  /** Fails if a message came twice or out of order, or was never sent. */
  public void checkReceived(SortedMap<String, Contents> mailboxes) {
    Set<Letter> sent = new HashSet<>();
    mailboxes.values().forEach(contents -> sent.addAll(contents.sent()));
    for (Contents contents : mailboxes.values()) {
      var lastFrom = new HashMap<String, Letter>();
      for (Letter letter : contents.received()) {
        Letter before = lastFrom.put(letter.from(), letter);
        MESSAGES_OUTLIVE_A_LOSS.check(
            before == null || before.serial() < letter.serial(),
            () -> letter + " was handled after " + before);
        MESSAGES_OUTLIVE_A_LOSS.check(
            sent.contains(letter) || mayHaveForgotten(letter.from(), letter),
            () -> letter + " was handled, and never sent");
      }
    }
  }

  /** Returns a message that was sent since its receiver's last loss, and has not been handled. */
  public Optional<Letter> findMissing(SortedMap<String, Contents> mailboxes) {
    Set<Letter> received = new HashSet<>();
    mailboxes.values().forEach(contents -> received.addAll(contents.received()));
    return mailboxes.values().stream()
        .flatMap(contents -> contents.sent().stream())
        .filter(letter -> !received.contains(letter) && !mayHaveForgotten(letter.to(), letter))
        .findFirst();
  }

  private boolean mayHaveForgotten(String mailbox, Letter letter) {
    return letter.serial() <= lastSerialBeforeLoss.getOrDefault(mailbox, 0L);
  }
}
