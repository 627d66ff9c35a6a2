package dev.holdfast.server.process;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.holdfast.server.metrics.Descriptors;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Divides the limit on open files among the sockets whose number is decided outside the node,
 * because a node that cannot open a file must stop. Clients and outside calls share one count. The
 * admin and peer ports have small counts of their own, so that clients cannot use them up. Up to
 * half of the reserve is lent while nothing else has it open, though never to watchers, who would
 * not give it back. Any thread may use it.
 */
public final class SocketBudget {
  /** For the log, the store, links, operators, and the few calls that go ahead regardless. */
  private static final int DESCRIPTORS_RESERVED = 2000;

  /**
   * Calls leave this part of the budget, and watchers twice as much. Once it is spent, each client
   * that connects has another's connection closed, and that one connects again.
   */
  private static final int MARGIN_PART = 64;

  private static final int SOCKETS_MAX = 200_000;
  private static final int PRIVATE_PORT_SOCKETS_MAX = 256;

  private final int max;
  private final IntUnaryOperator loanGivenTaken;
  private final @Nullable SocketBudget whole;
  private final AtomicInteger taken = new AtomicInteger();
  private final AtomicInteger wantedByCalls = new AtomicInteger();

  public SocketBudget(int max) {
    this(max, _ -> 0, null);
  }

  SocketBudget(int max, IntUnaryOperator loanGivenTaken, @Nullable SocketBudget whole) {
    this.max = max;
    this.loanGivenTaken = loanGivenTaken;
    this.whole = whole;
  }

  /** All the descriptors that this process can spare. */
  public static SocketBudget ofThisProcess() {
    long allowed = descriptorsAllowed();
    var loan = new DescriptorLoan(reserved(allowed) / 2, Descriptors::open, System::nanoTime);
    return new SocketBudget(Math.clamp(allowed - reserved(allowed), 1, SOCKETS_MAX), loan, null);
  }

  /** How many sockets strangers may hold on the admin port, and again on the peer port. */
  public static int privatePortMax() {
    return Math.clamp(descriptorsAllowed() / 16, 1, PRIVATE_PORT_SOCKETS_MAX);
  }

  /**
   * A descriptor's number that the counted sockets do not reach, since each gets the lowest that is
   * free. Half of the reserve lies above it.
   */
  public static int descriptorAboveAll() {
    return ofThisProcess().max + reserved(descriptorsAllowed()) / 2;
  }

  /** Returns a budget of at most {@code partMax}, whose sockets count against this one too. */
  public SocketBudget part(int partMax) {
    return new SocketBudget(Math.min(max, partMax), _ -> 0, this);
  }

  public int max() {
    return max;
  }

  /** Returns whether another connection to a service would leave room for new clients. */
  public boolean hasRoomForCall() {
    return -excess() > max / MARGIN_PART;
  }

  /**
   * Returns whether another watcher would leave room for calls and new clients. A watcher can go to
   * another node, and an owner's calls cannot.
   *
   * @param requestSockets how many connections for requests are open. If they have a quarter of the
   *     budget, the idle ones among them make way instead, so a stranger cannot keep watchers out.
   */
  public boolean hasRoomForWatcher(int requestSockets) {
    SocketBudget all = whole == null ? this : whole;
    int spare = all.max - all.taken() - all.wantedByCalls.get();
    return spare > 2 * all.max / MARGIN_PART || requestSockets > all.max / 4;
  }

  /** Counts the connections that calls may soon need, and that watchers must leave room for. */
  public void addWantedByCalls(int change) {
    wantedByCalls.addAndGet(change);
  }

  /** Returns how many sockets are open. */
  public int taken() {
    return taken.get();
  }

  /** Returns how many sockets too many there are: 0 or less if none. */
  public int excess() {
    int own = excessAt(taken.get());
    return whole == null ? own : Math.max(own, whole.excess());
  }

  /** Counts one more socket, and returns the {@link #excess} that this makes. */
  public int take() {
    int own = excessAt(taken.incrementAndGet());
    return whole == null ? own : Math.max(own, whole.take());
  }

  public void giveBack() {
    taken.decrementAndGet();
    if (whole != null) {
      whole.giveBack();
    }
  }

  private int excessAt(int sockets) {
    boolean isNearlySpent = max - sockets <= max / MARGIN_PART;
    return sockets - max - (isNearlySpent ? loanGivenTaken.applyAsInt(sockets) : 0);
  }

  private static long descriptorsAllowed() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }

  private static int reserved(long allowed) {
    return (int) Math.min(allowed / 2, DESCRIPTORS_RESERVED);
  }
}
