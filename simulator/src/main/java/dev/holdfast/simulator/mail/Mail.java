package dev.holdfast.simulator.mail;

import dev.holdfast.api.Application;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Question;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Sender;
import java.util.ArrayList;
import java.util.List;

/**
 * Mailboxes that send each other notes, questions and answers, and list all that they send and
 * receive. Each message takes a serial number from outside the cluster, which no loss can set back.
 */
public final class Mail implements Application {
  public static final String TYPE = "mailbox";

  private static final Message<Letter> NOTE = new Message<>(TYPE, "note", Letter.class);
  private static final Question<Letter, Letter> QUESTION =
      new Question<>(TYPE, "question", Letter.class, Letter.class);

  private long lastSerial;
  private long lastReceived;
  private String failing = "";

  /**
   * A note, a question or an answer.
   *
   * @param question the serial number of the question that it answers, or 0
   */
  public record Letter(String from, String to, long serial, long question) {}

  /** What a mailbox has sent and received, in the order of its turns. */
  public record Contents(List<Letter> sent, List<Letter> received) {}

  @Override
  public void define(Definition app) {
    app.type(TYPE, Mailbox::new)
        .get("/mailboxes/{id}", (mailbox, _) -> Reply.ok(mailbox.contents()))
        .post("/mailboxes/{id}/notes/{to}", (mailbox, it) -> mailbox.send(mailbox.notes, it))
        .post("/mailboxes/{id}/questions/{to}", (mailbox, it) -> mailbox.send(mailbox.asks, it));
  }

  /** Every message that is made from now on has a higher serial number. */
  public long lastSerial() {
    return lastSerial;
  }

  /** The serial number of the message that was handled last. */
  public long lastReceived() {
    return lastReceived;
  }

  /** Makes one mailbox throw at every message, so that they are parked, or none if it is empty. */
  public void setFailing(String mailbox) {
    failing = mailbox;
  }

  private final class Mailbox {
    private final String id;
    private final Counter lines;
    private final OrderedMap<Long, Letter> sent;
    private final OrderedMap<Long, Letter> received;
    private final Sender<Letter> notes;
    private final Sender<Letter> asks;

    Mailbox(Context self) {
      id = self.id();
      lines = self.counter("lines");
      sent = self.map("sent", Long.class, Letter.class);
      received = self.map("received", Long.class, Letter.class);
      notes = self.sender(NOTE);
      asks = self.asker("answered", QUESTION, (_, answer) -> receive(answer));
      self.on(NOTE, this::receive);
      self.on(QUESTION, this::answer);
    }

    Reply send(Sender<Letter> sender, Request request) {
      String to = request.path("to");
      for (long left = request.query("count", 1, 1, 100); left > 0; left--) {
        sender.send(to, write(to, 0));
      }
      return Reply.noContent();
    }

    Contents contents() {
      return new Contents(valuesOf(sent), valuesOf(received));
    }

    private Letter answer(Letter question) {
      receive(question);
      return write(question.from(), question.serial());
    }

    private Letter write(String to, long question) {
      var letter = new Letter(id, to, ++lastSerial, question);
      sent.put(lines.next(), letter);
      return letter;
    }

    private void receive(Letter letter) {
      if (id.equals(failing)) {
        throw new IllegalStateException("this mailbox is failing");
      }
      received.put(lines.next(), letter);
      lastReceived = letter.serial();
    }
  }

  private static List<Letter> valuesOf(OrderedMap<Long, Letter> map) {
    var letters = new ArrayList<Letter>();
    map.entries().forEach(entry -> letters.add(entry.getValue()));
    return letters;
  }
}
