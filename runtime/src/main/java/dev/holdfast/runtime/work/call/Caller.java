package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.SendBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One activation's lane of calls, as its {@link Dispatcher} sees it. For the calls' thread. */
final class Caller {
  private final ObjectQueues queues;
  private final CallLane consumer;
  private final ObjectAddress address;
  private final String lane;
  private final LaneName name;
  private final SendBudget sendBudget;
  private final ObjectHost host;
  private final BacklogWindow window = new BacklogWindow();
  private List<Event> unposted = new ArrayList<>();
  private int underWay;

  /** The part of those attempts that a former activation began. */
  private int adopted;

  private final AtomicInteger backlogUnderWay = new AtomicInteger();

  private final CallDebt debt;
  private final CallDebt.Account account = new CallDebt.Account();

  /** Null unless they are counted, which makes the transport's threads share a cache line. */
  private volatile @Nullable AtomicInteger departures;

  private volatile long timeOutMillis = Lane.NEVER;

  Caller(
      ObjectQueues queues,
      CallLane consumer,
      String lane,
      SendBudget sendBudget,
      CallDebt debt,
      ObjectHost host) {
    this.debt = debt;
    this.host = host;
    this.consumer = consumer;
    this.queues = queues;
    this.lane = lane;
    this.sendBudget = sendBudget;
    address = queues.turn().address();
    name = LaneName.parse(lane);
  }

  /** For the turn of an event that was {@linkplain #post posted} here. */
  CallLane consumer() {
    return consumer;
  }

  /** For a turn that has news of its calls: returns its lane, or else that of its heir. */
  CallLane laneIn(Turn turn) {
    return turn == queues.turn() ? consumer : CallLane.of(turn, lane);
  }

  /** Returns whether the other is the same lane in an earlier activation of this ownership. */
  boolean succeeds(Caller other) {
    return other != this
        && other.host == host
        && other.isGone()
        && other.address.equals(address)
        && other.lane.equals(lane);
  }

  /**
   * For the loop: gives news to the object's next activation. Returns false if the ownership has
   * ended, and so has none.
   */
  boolean passToHeir(Event news) {
    boolean hasHeir = !host.isFenced();
    if (hasHeir) {
      host.deliver(address, news);
    }
    return hasHeir;
  }

  /** Posts an event behind all that former activations have been sent, and so must pass on. */
  void postAfterOldNews(Event event) {
    host.ports().loop().execute(() -> queues.mailboxSender().post(event));
  }

  ObjectAddress address() {
    return address;
  }

  /** Returns the text of its {@link #name}. */
  String lane() {
    return lane;
  }

  LaneName name() {
    return name;
  }

  SendBudget sendBudget() {
    return sendBudget;
  }

  BacklogWindow window() {
    return window;
  }

  boolean isGone() {
    return queues.isClosed();
  }

  /** A6, for any thread: returns whether a majority has just confirmed that this node owns it. */
  boolean isConfirmed() {
    return host.ownerConfirmation().isConfirmed();
  }

  boolean hasAttemptsUnderWay() {
    return underWay > 0;
  }

  void addUnderWay(int change) {
    underWay += change;
  }

  boolean hasAdopted() {
    return adopted > 0;
  }

  void addAdopted(int change) {
    adopted += change;
  }

  /** For any thread. */
  int backlogUnderWay() {
    return backlogUnderWay.get();
  }

  void addBacklogUnderWay(int change) {
    backlogUnderWay.addAndGet(change);
  }

  /** Keeps an event for the next {@link #post}, and returns whether it is the first. */
  boolean keep(Event event) {
    unposted.add(event);
    return unposted.size() == 1;
  }

  /** A7, for the object's worker: returns whether a further call would be answered in time. */
  boolean hasRoom() {
    return debt.admits(account, timeOutMillis, queues.nanos());
  }

  CallDebt debt() {
    return debt;
  }

  CallDebt.Account account() {
    return account;
  }

  long millisSince(long wallMillis) {
    return host.ports().clock().wallMillis() - wallMillis;
  }

  long nanos() {
    return host.ports().clock().nanos();
  }

  /** For the object's worker. */
  void setCountsDepartures(boolean counts) {
    departures = counts ? new AtomicInteger() : null;
  }

  /** For any thread: one of its attempts is being written to a connection. */
  void onDeparture() {
    AtomicInteger count = departures;
    if (count != null) {
      count.incrementAndGet();
    }
  }

  /** For any thread. */
  int departures() {
    AtomicInteger count = departures;
    return count == null ? 0 : count.get();
  }

  /** Returns the time that a timer has given to its latest call that had one. */
  long timeOutMillis() {
    return timeOutMillis;
  }

  boolean isTimed() {
    return timeOutMillis != Lane.NEVER;
  }

  /** For the object's worker. */
  void setTimeOutMillis(long millis) {
    if (millis != timeOutMillis && millis != Lane.NEVER) {
      timeOutMillis = millis;
    }
  }

  void post() {
    queues.mailboxSender().postAll(unposted);
    unposted = new ArrayList<>();
  }
}
