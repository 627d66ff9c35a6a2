package dev.holdfast.runtime.queue.parking;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.Wtf8;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import org.jspecify.annotations.Nullable;

/**
 * The row by which a parked event is found, under its object and its name. The event itself stays
 * among its object's keys. The messages from one sender share a row, which names the first.
 *
 * @param subject with which the code for its kind finds the event
 * @param waiting how many events wait, this one included
 * @param failure why it is parked, for an operator
 */
public record Notice(Kind kind, Label label, String subject, long waiting, String failure) {
  private static final String MESSAGE_FROM = "message from ";

  /**
   * The prefix of an object's notices. Their names put answers first, then messages, then timers.
   */
  static final Key ALL = Layout.ATTENTION.tag('n');

  static final Key TIMERS = keyOf("timer ");

  /** Stored by position. */
  public enum Kind {
    MESSAGE,
    TIMER,
    ANSWER;

    /** Returns how often the handler of such an event may throw before the event is parked. */
    public int throwsUntilParked() {
      return this == TIMER ? 8 : 4;
    }
  }

  /** Returns the name of a message. Its number keeps a repeated order from hitting the next. */
  public static String nameOfMessage(ObjectAddress sender, ItemNumber number) {
    return MESSAGE_FROM + sender + " " + number.ownership() + "." + number.count();
  }

  /**
   * Within a turn: returns the notice of the parked event of this name, or of its queue, if any.
   */
  public static @Nullable Notice find(Turn turn, String name) {
    return at(turn, keyOf(name));
  }

  /** Within a turn: deletes what {@link #find} returns. */
  public static void remove(Turn turn, String name) {
    turn.state().write(keyOf(name), null);
  }

  /** Within a turn: stores this notice, in place of any that its name would find. */
  public void save(Turn turn) {
    turn.state().write(keyOf(label.name()), encode());
  }

  /** Within a turn that deletes its object, and so its timers: deletes their notices. */
  public static void removeTimers(Turn turn) {
    turn.state().deleteAll(TIMERS);
  }

  static @Nullable Notice at(Turn turn, Key key) {
    byte[] stored = turn.state().get(key);
    return stored == null ? null : decode(stored);
  }

  public byte[] encode() {
    Encoder out = label.write(new Encoder().choice(kind));
    return out.text(subject).number(waiting).text(failure).toBytes();
  }

  public static Notice decode(byte[] stored) {
    var in = new Decoder(stored);
    return new Notice(in.choice(Kind.values()), Label.read(in), in.text(), in.number(), in.text());
  }

  Notice withFailure(String newer) {
    return new Notice(kind, label, subject, waiting, newer);
  }

  /** Returns the key of the notice that {@link #find} would return. */
  public static Key keyOf(String name) {
    // An address has no space in it, so the next one begins a message's number.
    int number = name.startsWith(MESSAGE_FROM) ? name.indexOf(' ', MESSAGE_FROM.length()) : -1;
    String row = number < 0 ? name : name.substring(0, number);
    return ALL.raw(Wtf8.encode(row));
  }
}
