package dev.holdfast.runtime.work.message;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.parking.Notice;
import dev.holdfast.runtime.routing.Envelope;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * What an object remembers of one sender, for the length of one turn. The highest number that it
 * has accepted is written in the same entry as the handler's changes, which is what makes "exactly
 * once". The last few of the accepted messages may be parked, and not handled yet.
 */
public final class Inbox {
  private static final String NOT_TRIED = "It waited behind another, and has not been tried yet.";
  private static final String REVIVED =
      "An accepted loss has brought it back, after later messages of its sender. It has never been"
          + " handled.";
  private static final int THROWS_UNTIL_PARKED = Notice.Kind.MESSAGE.throwsUntilParked();

  private final Turn turn;
  private final ObjectAddress sender;
  private final Key key;
  private final boolean keepsGaps;

  /** Whether gaps have been kept since the sender's first message. Earlier formats have none. */
  private final boolean hasAllGaps;

  private ItemNumber highest = ItemNumber.NONE;

  /** The parked messages are a queue, with this many places from {@link #firstPlace} on. */
  private long parked;

  private long firstPlace;

  /** The last message whose handler threw, and how often it has. */
  private ItemNumber failing = ItemNumber.NONE;

  private int thrown;

  Inbox(Turn turn, ObjectAddress sender, boolean mayKeepGaps) {
    this.turn = turn;
    this.sender = sender;
    key = Layout.MARKS.address(sender);
    byte[] stored = turn.state().get(key);
    if (stored != null) {
      var in = new Decoder(stored);
      highest = ItemNumber.decode(in);
      parked = in.number();
      firstPlace = in.number();
      if (in.remaining() > 1) {
        failing = ItemNumber.decode(in);
        thrown = in.count();
      }
      hasAllGaps = in.hasMore() && in.flag();
    } else {
      hasAllGaps = mayKeepGaps;
    }
    keepsGaps = mayKeepGaps || hasAllGaps;
  }

  /**
   * Within a turn: takes out the first parked message from the sender {@code type/id}, and returns
   * what runs its handler.
   */
  public static Runnable unpark(Turn turn, String sender) {
    Envelope first = of(turn, sender).takeFirst();
    return () -> Correspondence.handle(turn, first);
  }

  /** Within a turn: returns up to {@code most} labels of those behind a sender's first. */
  public static List<Label> behindFirst(Turn turn, String sender, int most) {
    Inbox inbox = of(turn, sender);
    Key second = inbox.parkedKey(inbox.firstPlace + 1);
    Key end = inbox.parkedKey(inbox.firstPlace + inbox.parked);
    return turn.state().scan(second, end, most).list().stream()
        .map(row -> labelOf(Envelope.decode(row.getValue())))
        .toList();
  }

  static Label labelOf(Envelope envelope) {
    return new Label(
        "message " + envelope.handler(),
        Notice.nameOfMessage(envelope.sender(), envelope.number()),
        envelope.number().hashCode());
  }

  boolean hasAccepted(ItemNumber number) {
    return !number.isAfter(highest) && !isInAGap(number);
  }

  boolean hasParked() {
    return parked > 0;
  }

  /**
   * Counts a failure of the next message, and returns whether it has had too many. The sender
   * cannot count them: it does not hear of one that comes after its deadline.
   */
  boolean countFailure(ItemNumber number) {
    thrown = number.equals(failing) ? thrown + 1 : 1;
    failing = number;
    save();
    return thrown >= THROWS_UNTIL_PARKED;
  }

  /** Handles the next message, unless it is out of order, or must wait behind parked ones. */
  void accept(Envelope envelope) {
    if (isInAGap(envelope.number())) {
      park(envelope, REVIVED);
    } else if (hasParked()) {
      park(envelope, NOT_TRIED);
    } else {
      markAccepted(envelope.number());
      save();
      Correspondence.handle(turn, envelope);
    }
  }

  /** Accepts the next message without handling it. The notice tells only of the first. */
  void park(Envelope envelope, String reason) {
    Notice first = Notice.find(turn, labelOf(envelope).name());
    keep(envelope);
    if (first == null) {
      writeNotice(labelOf(envelope), reason);
    } else {
      writeNotice(first.label(), first.failure());
    }
  }

  private static Inbox of(Turn turn, String sender) {
    String[] typeAndId = sender.split("/", 2);
    return new Inbox(turn, new ObjectAddress(typeAndId[0], typeAndId[1]), false);
  }

  private Envelope takeFirst() {
    Envelope first = firstParked();
    turn.state().write(parkedKey(firstPlace), null);
    firstPlace++;
    parked--;
    save();
    if (parked > 0) {
      writeNotice(labelOf(firstParked()), NOT_TRIED);
    }
    return first;
  }

  private void keep(Envelope envelope) {
    turn.state().write(parkedKey(firstPlace + parked), envelope.encode());
    markAccepted(envelope.number());
    parked++;
    save();
  }

  private void markAccepted(ItemNumber number) {
    if (!number.isAfter(highest)) {
      gaps().fillThrough(number);
      return;
    }
    if (keepsGaps && !highest.equals(ItemNumber.NONE) && number.ownership() > highest.ownership()) {
      gaps().add(highest, number);
    }
    highest = number;
  }

  private boolean isInAGap(ItemNumber number) {
    boolean isOld = number.isAfter(ItemNumber.NONE) && number.ownership() < highest.ownership();
    return isOld && gaps().around(number).isPresent();
  }

  /** The gap before the first message takes no row, since many senders send no other. */
  private Gaps gaps() {
    var first = new Gaps.Gap(ItemNumber.NONE, highest.ownership());
    return new Gaps(
        turn.state(),
        Layout.GAPS.address(sender),
        hasAllGaps ? Optional.of(first) : Optional.empty());
  }

  private Envelope firstParked() {
    return Envelope.decode(stored(parkedKey(firstPlace)));
  }

  private void save() {
    Encoder out = highest.encode(new Encoder(40)).number(parked).number(firstPlace);
    if (failing.isAfter(highest)) {
      failing.encode(out).number(thrown);
    }
    if (hasAllGaps) {
      out.flag(true);
    }
    turn.state().write(key, out.toBytes());
  }

  private void writeNotice(Label first, String failure) {
    new Notice(Notice.Kind.MESSAGE, first, sender.toString(), parked, failure).save(turn);
  }

  private Key parkedKey(long place) {
    return Layout.PARKED_MESSAGES.address(sender).number(place);
  }

  private byte[] stored(Key key) {
    return Objects.requireNonNull(turn.state().get(key), "a parked message is missing");
  }
}
