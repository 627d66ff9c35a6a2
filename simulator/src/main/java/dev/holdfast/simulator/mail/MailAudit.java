package dev.holdfast.simulator.mail;

import static dev.holdfast.simulator.core.Promise.MESSAGES_OUTLIVE_A_LOSS;

import dev.holdfast.simulator.mail.Mail.Contents;
import dev.holdfast.simulator.mail.Mail.Letter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Compares what mailboxes have sent with what they have received, and forgives only a loss. */
public final class MailAudit {
  private final Map<String, Long> lastSerialBeforeLoss = new HashMap<>();

  /** Notes that a mailbox may have forgotten the messages up to this serial number. */
  public void noteLoss(String mailbox, long lastSerial) {
    lastSerialBeforeLoss.put(mailbox, lastSerial);
  }

  /** Fails if a message came twice or out of order, was never sent, or answers no question. */
  public void checkReceived(SortedMap<String, Contents> mailboxes) {
    Set<Long> sent = serialsOf(mailboxes, Contents::sent);
    for (Contents contents : mailboxes.values()) {
      var lastFrom = new HashMap<String, Letter>();
      for (Letter letter : contents.received()) {
        Letter before = lastFrom.put(letter.from(), letter);
        MESSAGES_OUTLIVE_A_LOSS.check(
            before == null || before.serial() < letter.serial(),
            () -> letter + " was handled after " + before);
        MESSAGES_OUTLIVE_A_LOSS.check(
            sent.contains(letter.serial()) || mayHaveForgotten(letter.from(), letter),
            () -> letter + " was handled, and never sent");
        MESSAGES_OUTLIVE_A_LOSS.check(
            isExpected(letter, sent), () -> letter + " was handled, though its question was lost");
      }
    }
  }

  /** Returns a message that was sent since its receiver's last loss, and has not been handled. */
  public Optional<Letter> findMissing(SortedMap<String, Contents> mailboxes) {
    Set<Long> sent = serialsOf(mailboxes, Contents::sent);
    Set<Long> received = serialsOf(mailboxes, Contents::received);
    return mailboxes.values().stream()
        .flatMap(contents -> contents.sent().stream())
        .filter(letter -> !received.contains(letter.serial()) && isExpected(letter, sent))
        .filter(letter -> !mayHaveForgotten(letter.to(), letter))
        .findFirst();
  }

  private boolean mayHaveForgotten(String mailbox, Letter letter) {
    return letter.serial() <= lastSerialBeforeLoss.getOrDefault(mailbox, 0L);
  }

  private static boolean isExpected(Letter letter, Set<Long> sent) {
    return letter.question() == 0 || sent.contains(letter.question());
  }

  private static Set<Long> serialsOf(
      SortedMap<String, Contents> mailboxes, Function<Contents, List<Letter>> list) {
    return mailboxes.values().stream()
        .flatMap(contents -> list.apply(contents).stream())
        .map(Letter::serial)
        .collect(Collectors.toSet());
  }
}
