package dev.holdfast.replication.shard;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.OwnedLog;
import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.copy.ReplicaLog;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.Entry;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** What an {@link Owner} shows a backup of its log. */
final class OwnersLog implements OwnedLog {
  private static final byte[] NO_PREFACE = {};

  /** The weight of many barriers. */
  private static final int BLANK_BYTES_MAX = 4 << 10;

  private final Replica replica;
  private final ReplicaLog copy;
  private final ToLongFunction<byte[]> appender;
  private Supplier<byte[]> preface = () -> NO_PREFACE;
  private UnaryOperator<byte[]> wrapping = UnaryOperator.identity();
  private long keptAfter;

  OwnersLog(Replica replica, ToLongFunction<byte[]> appender) {
    this.replica = replica;
    this.appender = appender;
    copy = replica.copy;
    // The last owner may not have uploaded what this one inherits.
    keptAfter = replica.host.isBackedUp() ? copy.log().base().position() : Long.MAX_VALUE;
  }

  @Override
  public boolean isBlank() {
    if (copy.log().evicted() > 0) {
      return false;
    }
    List<Entry> first = copy.log().slice(0, end(), BLANK_BYTES_MAX);
    return first.size() == end() && first.stream().allMatch(it -> it.changes().length == 0);
  }

  @Override
  public long base() {
    return copy.log().base().position();
  }

  @Override
  public long end() {
    return copy.log().end();
  }

  @Override
  public void keepAfter(long position) {
    keptAfter = position;
    replica.stir();
  }

  @Override
  public void read(long after, long bytes, Consumer<List<Entry>> done) {
    if (after < copy.log().evicted()) {
      copy.retained().read(after, done);
    } else {
      done.accept(copy.log().slice(after, copy.applied(), bytes));
    }
  }

  @Override
  public void prefaceWith(Supplier<byte[]> preface) {
    this.preface = preface;
  }

  @Override
  public void wrapWith(UnaryOperator<byte[]> wrapping) {
    this.wrapping = wrapping;
  }

  @Override
  public long appendBare(byte[] changes) {
    return appender.applyAsLong(changes);
  }

  long keptAfter() {
    return keptAfter;
  }

  long append(byte[] changes) {
    byte[] first = preface.get();
    if (first.length == 0) {
      return appendWrapped(changes);
    }
    byte[] joined = Changes.join(List.of(first, changes));
    if (joined.length <= Ownership.ENTRY_BYTES_MAX) {
      return appendWrapped(joined);
    }
    appendWrapped(first);
    return appendWrapped(changes);
  }

  private long appendWrapped(byte[] changes) {
    Invariant.check(changes.length <= Ownership.ENTRY_BYTES_MAX, "entry is too large");
    return appendBare(wrapping.apply(changes));
  }
}
