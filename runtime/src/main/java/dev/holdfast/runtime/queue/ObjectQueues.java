package dev.holdfast.runtime.queue;

import dev.holdfast.api.Call;
import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.ExternalEvent;
import dev.holdfast.runtime.object.turn.InternalEventSource;
import dev.holdfast.runtime.object.turn.MailboxSender;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.state.Scratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The queues of one activation. It gives its lanes turns, and tells the shard when to wake it. Only
 * the activation's worker uses it, but where a method says otherwise.
 */
public final class ObjectQueues implements InternalEventSource {
  private final ShardQueues shard;
  private final Turn turn;
  private final MailboxSender mailboxSender;
  private final QueueSet queueSet;
  private volatile Open[] open = {};

  private final List<Link> links = new CopyOnWriteArrayList<>();

  /** Whose turn it is among the open lanes, and how many events that one has had. */
  private int current;

  private int eventsInARow;

  private long nanos;
  private @Nullable Event event;
  private boolean isCleaningUp;
  private final List<TimeOut> timeOuts = new ArrayList<>(0);

  private @Nullable Call lastCall;
  private ItemNumber lastCallNumber = ItemNumber.NONE;

  /** A timer that this turn has set, and the calls that it names. */
  private record TimeOut(List<ItemNumber> calls, long inMillis) {}

  /** A lane, its consumer, and what the shard's tally has been told of it. */
  private static final class Open {
    final Lane lane;
    final QueueConsumer consumer;
    final Link link;
    final Tally tally;
    volatile long backlog;
    long inDoubt;

    Open(Lane lane, QueueConsumer consumer, Link link, Tally tally) {
      this.lane = lane;
      this.consumer = consumer;
      this.link = link;
      this.tally = tally;
      backlog = lane.backlog();
      inDoubt = lane.inDoubt();
    }

    void updateTally() {
      long moreBacklog = lane.backlog() - backlog;
      long moreInDoubt = lane.inDoubt() - inDoubt;
      if (moreBacklog != 0 || moreInDoubt != 0) {
        tally.add(moreBacklog, moreInDoubt);
        backlog = lane.backlog();
        inDoubt += moreInDoubt;
      }
    }
  }

  /** The activation's dealings with one send budget. */
  static final class Link {
    final SendBudget sendBudget;
    final SendBudget.Share share;

    /**
     * The shard will wake the object at this time, or as soon after it as the send budget has room.
     */
    private long alarmMillis = Lane.NEVER;

    /** The shard has just woken the object, so its turn for the send budget's room has come. */
    private boolean hasWaited;

    private Link(SendBudget sendBudget) {
      this.sendBudget = sendBudget;
      share = sendBudget.new Share();
    }

    boolean hasRoom(long slackBytes) {
      return share.hasRoom(hasWaited, slackBytes);
    }
  }

  ObjectQueues(ShardQueues shard, Turn turn, MailboxSender mailboxSender, QueueSet queueSet) {
    this.shard = shard;
    this.turn = turn;
    this.mailboxSender = mailboxSender;
    this.queueSet = queueSet;
  }

  /** Returns the queues of the object whose turn it is. */
  public static ObjectQueues of(Turn turn) {
    return (ObjectQueues) turn.eventSource();
  }

  /** Returns the activation's turn. */
  public Turn turn() {
    return turn;
  }

  /** For any thread: returns the way into the activation's mailbox. */
  public MailboxSender mailboxSender() {
    return mailboxSender;
  }

  /** Returns the object's lanes. */
  public QueueSet queueSet() {
    return queueSet;
  }

  /** For any thread: returns whether the activation has been evicted, given up or fenced. */
  public boolean isClosed() {
    return mailboxSender.isOver();
  }

  /** Returns a number above that of every item so far. */
  public ItemNumber nextNumber() {
    return shard.nextNumber();
  }

  /** Returns a number that no item so far is above. */
  public ItemNumber latestNumber() {
    return shard.latestNumber();
  }

  /** Returns a number that no client can guess. */
  public long hashSeed() {
    return shard.hashSeed();
  }

  /** E5: returns the number up to which outcomes may have gone to an earlier activation. */
  public ItemNumber abandonedThrough() {
    return shard.abandonedThrough(turn.address());
  }

  /** Returns the handle of a new call, for its author. */
  public Call nameCall(String prefix, ItemNumber number) {
    lastCall = new Call(prefix + number.count());
    lastCallNumber = number;
    return lastCall;
  }

  /**
   * Returns the number in one of the object's handles, or null if it names no call. A timer usually
   * names the call that was just made, whose handle need not be parsed.
   */
  @SuppressWarnings("ReferenceEquality") // Any other handle is parsed.
  public @Nullable ItemNumber numberOf(Call handle) {
    return handle == lastCall
        ? lastCallNumber
        : CallId.of(handle, turn.address()).map(CallId::number).orElse(null);
  }

  /** Returns the number of the activation's latest call, or {@link ItemNumber#NONE}. */
  public ItemNumber lastCallNumber() {
    return lastCallNumber;
  }

  /**
   * Returns whether this is the turn of a timer that has set no other. No request and no new
   * time-out then waits for its calls.
   */
  public boolean isCleaningUp() {
    return isCleaningUp;
  }

  /** Sets {@link #isCleaningUp} for the rest of the turn. */
  public void setCleaningUp(boolean now) {
    isCleaningUp = now;
  }

  /**
   * Returns the shortest time that this turn's timers have given to any call which it has added to
   * an outbox, or {@link Lane#NEVER}.
   */
  public long timeOutMillisOf(Outbox<?> outbox) {
    long millis = Lane.NEVER;
    for (TimeOut it : timeOuts) {
      for (int i = 0; i < it.calls.size() && it.inMillis < millis; i++) {
        millis = outbox.hasAdded(it.calls.get(i)) ? it.inMillis : millis;
      }
    }
    return millis;
  }

  /** Notes a timer for {@link #timeOutMillisOf}. */
  public void onTimeOutSet(List<ItemNumber> calls, long inMillis) {
    timeOuts.add(new TimeOut(calls, inMillis));
  }

  /** Returns the consumer of one of the object's lanes. */
  public QueueConsumer consumerOf(Lane lane) {
    for (Open it : open) {
      if (it.lane == lane) {
        return it.consumer;
      }
    }
    QueueConsumer.Factory factory = shard.factoryOf(lane.kind());
    SendBudget sendBudget = factory.sendBudgetOf(turn.address(), lane);
    QueueConsumer consumer = factory.open(this, lane, sendBudget);
    Open[] more = Arrays.copyOf(open, open.length + 1);
    more[open.length] =
        new Open(lane, consumer, linkTo(sendBudget), shard.tallyOf(sendBudget.destination()));
    open = more;
    return consumer;
  }

  /** Returns the object's lanes whose items timers may guard. */
  public List<Guarded> guarded() {
    var found = new ArrayList<Guarded>(open.length);
    for (Open it : open) {
      Guarded guarded = it.consumer.guarded();
      if (guarded != null) {
        found.add(guarded);
      }
    }
    return found;
  }

  /** Returns the object's consumers that are of a type. */
  public <R> List<R> consumers(Class<R> type) {
    var found = new ArrayList<R>(open.length);
    for (Open it : open) {
      if (type.isInstance(it.consumer)) {
        found.add(type.cast(it.consumer));
      }
    }
    return found;
  }

  @Override
  public @Nullable Event next(long dueByMillis) {
    Open[] all = open;
    for (int left = all.length; left > 0; left--) {
      QueueConsumer consumer = all[current].consumer;
      Event event = consumer.next(dueByMillis);
      if (event == null || ++eventsInARow >= consumer.eventsInARow()) {
        current = current + 1 < all.length ? current + 1 : 0;
        eventsInARow = 0;
      }
      if (event != null) {
        return event;
      }
    }
    setAlarms();
    return null;
  }

  @Override
  public @Nullable Event nextTimer(long dueByMillis) {
    for (Open it : open) {
      if (it.lane.kind() == Lane.Kind.TIMERS) {
        return it.consumer.next(dueByMillis);
      }
    }
    return null;
  }

  @Override
  public long holdsBackFromMillis() {
    long millis = Lane.NEVER;
    for (Open it : open) {
      millis = Math.min(millis, it.consumer.holdsBackFromMillis());
    }
    return millis;
  }

  @Override
  public boolean holdsBackWrites(long waitedMillis) {
    boolean hasCalls = false;
    for (Open it : open) {
      if (it.consumer.holdsBackWrites(turn.wallMillis(), waitedMillis)) {
        return true;
      }
      hasCalls |= it.lane.kind() == Lane.Kind.CALLS;
    }
    return !hasCalls && shard.factoryOf(Lane.Kind.CALLS).holdsBackWrites(this, waitedMillis);
  }

  @Override
  public void setNanos(long nowNanos) {
    nanos = nowNanos;
  }

  /** Returns when the present turn was chosen. */
  public long nanos() {
    return nanos;
  }

  @Override
  public void begin(Event next) {
    event = next;
  }

  /** Looks up the route of the present turn, or returns "" if it is no arrival's. */
  public String handler() {
    return event instanceof ExternalEvent ? event.label().handler() : "";
  }

  @Override
  public void beforeCommit() {
    for (Open it : open) {
      it.consumer.beforeCommit();
    }
    queueSet.save(turn.state());
  }

  @Override
  public void committed() {
    event = null;
    isCleaningUp = false;
    Scratch.empty(timeOuts);
    if (queueSet.committed() && !isClosed()) {
      for (Open it : open) {
        it.updateTally();
      }
    }
  }

  @Override
  public void undone() {
    isCleaningUp = false;
    Scratch.empty(timeOuts);
    queueSet.undone();
  }

  @Override
  public boolean isPinned() {
    for (Open it : open) {
      if (it.link.share.heldBytes() > 0 || it.consumer.awaitsNews()) {
        return true;
      }
    }
    return false;
  }

  Link linkTo(SendBudget sendBudget) {
    for (Link link : links) {
      if (link.sendBudget == sendBudget) {
        return link;
      }
    }
    shard.onActive(turn.address(), this);
    var link = new Link(sendBudget);
    links.add(link);
    if (isClosed()) {
      link.share.close();
    }
    return link;
  }

  RandomGenerator newRandom() {
    return shard.newRandom();
  }

  /** The shard has used up the alarm for this send budget. */
  void onWoken(SendBudget sendBudget) {
    for (Link link : links) {
      if (link.sendBudget == sendBudget) {
        link.alarmMillis = Lane.NEVER;
        link.hasWaited = true;
      }
    }
  }

  /** For the loop, when no worker has the activation: returns when each send budget has work. */
  Map<SendBudget, Long> dueMillisByBudget(long nowMillis) {
    var times = new LinkedHashMap<SendBudget, Long>();
    links.forEach(link -> times.put(link.sendBudget, Lane.NEVER));
    for (Open it : open) {
      times.merge(it.link.sendBudget, it.consumer.dueMillis(nowMillis), Math::min);
    }
    return times;
  }

  /** For any thread: returns the object's backlog for a destination, as of its last turn. */
  long backlogFor(String destination) {
    return Stream.of(open)
        .filter(it -> it.link.sendBudget.destination().equals(destination))
        .mapToLong(it -> it.backlog)
        .sum();
  }

  /** For any thread: returns the send budgets for which the object may have work. */
  Stream<SendBudget> sendBudgets() {
    return links.stream().map(link -> link.sendBudget);
  }

  /** For any thread: gives back all the room that the activation holds. */
  void close() {
    links.forEach(link -> link.share.close());
    Stream.of(open).forEach(it -> it.consumer.close());
  }

  /**
   * An alarm is only ever moved forward, so a busy object seldom troubles the loop. A lane that
   * lacks room, and holds some, sets none: its next outcome brings a worker.
   */
  private void setAlarms() {
    long nowMillis = turn.wallMillis();
    for (Open it : open) {
      Link link = it.link;
      long millis = Math.max(nowMillis, it.consumer.dueMillis(nowMillis));
      link.hasWaited = false;
      if (millis < link.alarmMillis && (millis > nowMillis || link.share.heldBytes() == 0)) {
        link.alarmMillis = millis;
        shard.setAlarm(turn.address(), link.sendBudget, millis, nowMillis);
      } else if (millis == Lane.NEVER
          && link.alarmMillis != Lane.NEVER
          && link.sendBudget == SendBudget.TIMERS
          && it.lane.dueMillis() == Lane.NEVER) {
        // Most time-outs are cancelled, and waking a quiet object costs far more than saying so.
        link.alarmMillis = millis;
        shard.clearTimersAlarm(this);
      }
    }
  }
}
