package dev.holdfast.server.process;

import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;

/**
 * How much of a {@link SocketBudget}'s reserve its sockets may borrow. The store keeps a descriptor
 * for each of its files, so the loan shrinks as the store grows. Any thread may use it.
 */
final class DescriptorLoan implements IntUnaryOperator {
  private static final long RECOUNT_NANOS = Duration.ofSeconds(1).toNanos();

  private final int most;
  private final IntSupplier openDescriptors;
  private final LongSupplier nanos;
  private long countedAtNanos;
  private int loan;

  DescriptorLoan(int most, IntSupplier openDescriptors, LongSupplier nanos) {
    this.most = most;
    this.openDescriptors = openDescriptors;
    this.nanos = nanos;
    countedAtNanos = nanos.getAsLong() - RECOUNT_NANOS;
  }

  /** Returns the loan, while so many of the open descriptors are the budget's own. */
  @Override
  public synchronized int applyAsInt(int sockets) {
    long nowNanos = nanos.getAsLong();
    if (nowNanos - countedAtNanos >= RECOUNT_NANOS) {
      countedAtNanos = nowNanos;
      int open = openDescriptors.getAsInt();
      loan = open == 0 ? 0 : Math.clamp((long) most - (open - sockets), 0, most);
    }
    return loan;
  }
}
