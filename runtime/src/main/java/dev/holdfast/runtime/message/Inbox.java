package dev.holdfast.runtime.message;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.forward.Envelope;
import dev.holdfast.runtime.forward.MessageNumber;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ParkedMessage;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.turn.Turn;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * What an object remembers of one sender, for the length of one turn. The highest number that it
 * has accepted is written in the same entry as the handler's changes, which is what makes "exactly
 * once". The last few of the accepted messages may be parked, and not handled yet.
 */
public final class Inbox {
  private static final int LISTED_PER_SHARD_MAX = 1000;

  private final Turn turn;
  private final ObjectAddress sender;
  private final Key key;
  private MessageNumber highest = MessageNumber.NONE;

  /** The parked messages are a queue, with this many places from {@link #firstPlace} on. */
  private long parked;

  private long firstPlace;

  Inbox(Turn turn, ObjectAddress sender) {
    this.turn = turn;
    this.sender = sender;
    key = Layout.Part.INBOX.of(turn.address()).address(sender);
    byte[] stored = turn.state().get(key);
    if (stored != null) {
      var in = new Decoder(stored);
      highest = MessageNumber.read(in);
      parked = in.number();
      firstPlace = in.number();
    }
  }

  /** On a worker: lists the first parked message of each pair, up to a bound. */
  public static List<ParkedMessage> listParked(ShardStore store) {
    var found = new ArrayList<ParkedMessage>();
    store.scan(
        Layout.PARKED,
        Layout.PARKED.end(),
        (key, value) -> {
          found.add(readNotice(key, value));
          return found.size() < LISTED_PER_SHARD_MAX;
        });
    return found;
  }

  /** Returns whether this message, or a later one, has been accepted. */
  boolean hasReached(MessageNumber number) {
    return !number.isAfter(highest);
  }

  boolean hasParked() {
    return parked > 0;
  }

  /** Handles the next message, or puts it behind those that are parked. */
  void accept(Envelope envelope) {
    if (hasParked()) {
      ParkedMessage notice = readNotice(noticeKey(), stored(noticeKey()));
      keep(envelope);
      writeNotice(notice.message(), notice.failure());
    } else {
      highest = envelope.number();
      save();
      Correspondence.handle(turn, envelope);
    }
  }

  /** Accepts the next message without handling it. */
  void park(Envelope envelope, ApplicationException failure) {
    keep(envelope);
    stillFailing(failure);
  }

  /** Handles the first parked message. */
  void unpark() {
    Envelope first = firstParked();
    turn.state().write(parkedKey(firstPlace), null);
    firstPlace++;
    parked--;
    save();
    if (hasParked()) {
      writeNotice(firstParked().handler(), "It waited behind another, and has not been tried yet.");
    } else {
      turn.state().write(noticeKey(), null);
    }
    Correspondence.handle(turn, first);
  }

  /** Tells the operator why the first parked message is where it is. */
  void stillFailing(ApplicationException failure) {
    writeNotice(firstParked().handler(), failure.getMessage());
  }

  private void keep(Envelope envelope) {
    turn.state().write(parkedKey(firstPlace + parked), envelope.encode());
    highest = envelope.number();
    parked++;
    save();
  }

  private Envelope firstParked() {
    return Envelope.decode(stored(parkedKey(firstPlace)));
  }

  private void save() {
    turn.state()
        .write(key, highest.write(new Encoder(40)).number(parked).number(firstPlace).toBytes());
  }

  private void writeNotice(String message, String failure) {
    byte[] notice = new Encoder().text(message).number(parked).text(failure).toBytes();
    turn.state().write(noticeKey(), notice);
  }

  private static ParkedMessage readNotice(Key key, byte[] notice) {
    Decoder pair = key.after(Layout.PARKED);
    var in = new Decoder(notice);
    return new ParkedMessage(
        ObjectAddress.read(pair), ObjectAddress.read(pair), in.text(), in.number(), in.text());
  }

  private Key noticeKey() {
    return Layout.PARKED.address(turn.address()).address(sender);
  }

  private Key parkedKey(long place) {
    return Layout.Part.PARKED.of(turn.address()).address(sender).number(place);
  }

  private byte[] stored(Key key) {
    return Objects.requireNonNull(turn.state().get(key), "a parked message is missing");
  }
}
