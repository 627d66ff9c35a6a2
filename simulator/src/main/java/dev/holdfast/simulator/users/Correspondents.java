package dev.holdfast.simulator.users;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.json.Json;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Promise;
import dev.holdfast.simulator.mail.Mail;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The clients of {@link Mail}. They have mailboxes write to each other, and await no answer. */
public final class Correspondents {
  private final Internet internet;
  private final List<String> mailboxes;
  private final Dice dice;
  private boolean writing;

  public Correspondents(Internet internet, List<String> mailboxes, Dice dice) {
    this.internet = internet;
    this.mailboxes = mailboxes;
    this.dice = dice;
  }

  public void arrive() {
    writing = true;
    write();
  }

  public void leave() {
    writing = false;
  }

  /** Asks one node, once, to have a mailbox send a note. */
  public Errand sendNote(Machine node, String from, String to) {
    return sendNotes(node, from, to, 1);
  }

  public Errand sendNotes(Machine node, String from, String to, int count) {
    var request =
        new Internet.Request(
            "POST", "/mailboxes/%s/notes/%s?count=%d".formatted(from, to, count), "", null);
    return new Errand(internet, request, _ -> true, _ -> {}).sendTo(node);
  }

  /** Reads every mailbox, which lets time pass. */
  public SortedMap<String, Mail.Contents> readAll() {
    var all = new TreeMap<String, Mail.Contents>();
    for (String mailbox : mailboxes) {
      Errand read =
          new Errand(internet, Internet.Request.get("/mailboxes/" + mailbox), _ -> false, _ -> {})
              .persist();
      Promise.PROGRESS.check(
          internet.scheduler().runUntil(() -> read.outcome().isPresent(), seconds(60)),
          () -> "no answer to " + read);
      byte[] body = read.outcome().orElseThrow().body().getBytes(UTF_8);
      all.put(mailbox, Json.read(body, Mail.Contents.class));
    }
    return all;
  }

  private void write() {
    if (writing) {
      String target =
          "/mailboxes/%s/%s/%s?count=%d"
              .formatted(
                  dice.pick(mailboxes),
                  dice.chance(0.7) ? "notes" : "questions",
                  dice.pick(mailboxes),
                  dice.scaled(1, 12));
      var request = new Internet.Request("POST", target, "", null);
      new Errand(internet, request, _ -> true, _ -> {}).sendTo(internet.anyMachine());
      internet.scheduler().after(dice.scaled(millis(1), millis(100)), this::write);
    }
  }
}
