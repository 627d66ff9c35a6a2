package dev.holdfast.bench.record;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A log of facts, packed into blocks of bytes so that millions of them give the garbage collector
 * nothing to trace. A block stands alone, and is sent between processes as it is.
 */
public final class Facts {
  private static final int BLOCK_BYTES = 128 * 1024;
  private static final int FACT_BYTES_MAX = 1 + Integer.BYTES + 5 * Long.BYTES;

  private final List<ByteBuffer> blocks = new ArrayList<>();

  /** Takes facts as they are read back. */
  public interface Reader {
    void accept(int show, Fact fact);
  }

  public void add(int show, Fact fact) {
    switch (fact) {
      case Fact.Granted f ->
          begin(0, show)
              .putLong(f.version())
              .putLong(f.buyer())
              .putLong(f.seats())
              .putLong(f.hold());
      case Fact.Unanswered f -> begin(1, show).putLong(f.buyer());
      case Fact.ReleaseSent f -> begin(2, show).putLong(f.heldAt());
      case Fact.HoldRead f ->
          put(begin(3, show), f.version(), f.heldAt(), f.paidAt(), f.endedAt(), f.state());
      case Fact.Charge f ->
          put(begin(4, show), f.version(), f.buyer(), f.seats(), f.hold(), f.key());
      case Fact.Refund f -> put(begin(5, show), f.version(), f.hold(), f.key());
      case Fact.Arrival f -> put(begin(6, show), f.version(), f.from(), f.atMicros(), f.watchers());
      case Fact.Taken f -> put(begin(7, show), f.version(), f.seats());
      case Fact.SeatRead f -> put(begin(8, show), f.version(), f.seat(), f.state(), f.hold());
      case Fact.CountsRead f -> put(begin(9, show), f.version(), f.free(), f.held(), f.sold());
      case Fact.MapSeen f -> put(begin(10, show), f.version(), f.digest());
      case Fact.Moment f -> put(begin(11, show), f.version(), f.fromMicros(), f.toMicros());
      case Fact.PageRead f -> put(begin(12, show), f.version(), f.after(), f.holds(), f.digest());
      case Fact.AccountRead f ->
          put(begin(13, show), f.account(), f.tickets(), f.digest(), f.sentMicros());
      case Fact.Attempt f ->
          put(begin(14, show), f.version(), f.cameMicros(), f.endedMicros(), f.status());
      case Fact.NewEpoch f -> put(begin(15, show), f.fromMicros(), f.toMicros());
      case Fact.Outage f -> put(begin(16, show), f.atMicros());
      case Fact.TurnedAway f -> put(begin(17, show), f.atMicros());
      case Fact.LateCharge f -> put(begin(18, show), f.version(), f.cameMicros());
      case Fact.Standstill f -> put(begin(19, show), f.fromMicros(), f.toMicros());
    }
  }

  /** Removes and returns all that has been added. */
  public List<byte[]> takeBlocks() {
    var taken = new ArrayList<byte[]>();
    while (!blocks.isEmpty()) {
      var block = blocks.removeLast();
      var bytes = new byte[block.position()];
      block.get(0, bytes);
      taken.add(bytes);
    }
    return taken.reversed();
  }

  public static void read(byte[] block, Reader reader) {
    var in = ByteBuffer.wrap(block);
    while (in.hasRemaining()) {
      int kind = in.get();
      reader.accept(in.getInt(), readFact(kind, in::getLong));
    }
  }

  private static Fact readFact(int kind, Field in) {
    return switch (kind) {
      case 0 -> new Fact.Granted(in.next(), in.next(), in.next(), in.next());
      case 1 -> new Fact.Unanswered(in.next());
      case 2 -> new Fact.ReleaseSent(in.next());
      case 3 -> new Fact.HoldRead(in.next(), in.next(), in.next(), in.next(), in.next());
      case 4 -> new Fact.Charge(in.next(), in.next(), in.next(), in.next(), in.next());
      case 5 -> new Fact.Refund(in.next(), in.next(), in.next());
      case 6 -> new Fact.Arrival(in.next(), in.next(), in.next(), in.next());
      case 7 -> new Fact.Taken(in.next(), in.next());
      case 8 -> new Fact.SeatRead(in.next(), in.next(), in.next(), in.next());
      case 9 -> new Fact.CountsRead(in.next(), in.next(), in.next(), in.next());
      case 10 -> new Fact.MapSeen(in.next(), in.next());
      case 11 -> new Fact.Moment(in.next(), in.next(), in.next());
      case 12 -> new Fact.PageRead(in.next(), in.next(), in.next(), in.next());
      case 13 -> new Fact.AccountRead(in.next(), in.next(), in.next(), in.next());
      case 14 -> new Fact.Attempt(in.next(), in.next(), in.next(), in.next());
      case 15 -> new Fact.NewEpoch(in.next(), in.next());
      case 16 -> new Fact.Outage(in.next());
      case 17 -> new Fact.TurnedAway(in.next());
      case 18 -> new Fact.LateCharge(in.next(), in.next());
      case 19 -> new Fact.Standstill(in.next(), in.next());
      default -> throw new IllegalArgumentException("unknown kind of fact: " + kind);
    };
  }

  private interface Field {
    long next();
  }

  private ByteBuffer begin(int kind, int show) {
    if (blocks.isEmpty() || blocks.getLast().remaining() < FACT_BYTES_MAX) {
      blocks.add(ByteBuffer.allocate(BLOCK_BYTES));
    }
    return blocks.getLast().put((byte) kind).putInt(show);
  }

  private static void put(ByteBuffer block, long... fields) {
    for (long field : fields) block.putLong(field);
  }
}
