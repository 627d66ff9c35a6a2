package dev.holdfast.runtime.queue;

import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.object.turn.InternalEventSource;
import dev.holdfast.runtime.object.turn.MailboxSender;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * What the queues of one shard's objects share, for one ownership: their numbers, their tallies,
 * and being woken. It knows nothing of any single call, message or timer.
 */
public final class ShardQueues implements InternalEventSource.Keeper {
  private final long ownership;
  private final long seed;
  private final Clock clock;
  private final Waker waker;
  private final Function<Lane.Kind, QueueConsumer.Factory> factories;
  private final QueueCensus census = new QueueCensus();
  private final AtomicLong made = new AtomicLong();
  private final AtomicLong randoms = new AtomicLong();
  private final Map<String, Tally> tallies = new ConcurrentHashMap<>();

  /** The activations that have, or have had, any work. */
  private final Map<ObjectAddress, ObjectQueues> active = new ConcurrentHashMap<>();

  /** E5: for each object that has been given up, how many items the shard had made by then. */
  private final Map<ObjectAddress, Long> givenUpAt = new ConcurrentHashMap<>();

  /**
   * For the loop: opens the queues of the ownership with this ordinal. Its first tick reads them.
   */
  public ShardQueues(
      ObjectHost host, long ownership, Function<Lane.Kind, QueueConsumer.Factory> factories) {
    this.ownership = ownership;
    this.factories = factories;
    seed = host.ports().random().nextLong();
    clock = host.ports().clock();
    waker = new Waker(host, this);
  }

  @Override
  public InternalEventSource create(Turn turn, MailboxSender mailboxSender) {
    QueueSet queueSet = QueueSet.read(turn.state(), ownership);
    var queues = new ObjectQueues(this, turn, mailboxSender, queueSet);
    if (isInherited(queueSet.lanes()) && census.claimForActivation(wakeRowOf(turn.address()))) {
      count(turn.address(), queueSet.lanes());
    }
    queueSet.lanes().forEach(queues::consumerOf);
    return queues;
  }

  @Override
  public void evicted(ObjectAddress object) {
    ObjectQueues queues = active.remove(object);
    if (queues != null) {
      queues.close();
      waker.onEvicted(object, queues.dueMillisByBudget(clock.wallMillis()));
    }
  }

  @Override
  public void givenUp(ObjectAddress object) {
    ObjectQueues queues = active.remove(object);
    if (queues != null) {
      queues.close();
      givenUpAt.put(object, made.get());
      queues.sendBudgets().forEach(sendBudget -> waker.setAlarm(object, sendBudget, 0, 0));
    }
  }

  /** For the loop: wakes the objects whose time has come. */
  public void tick() {
    waker.advance();
  }

  /** For the loop: returns for how long no object need be woken. Zero with a call or a message. */
  public long restNanos() {
    for (Tally tally : tallies.values()) {
      if (tally.backlog() > 0 || tally.inDoubt() > 0) {
        return 0;
      }
    }
    return waker.restNanos();
  }

  /** For the loop: returns whether any object is about to be woken. */
  public boolean isWaking() {
    return waker.isBusy();
  }

  /** For the loop, G4: gives back the room that the shard's objects hold. */
  public void fence() {

    active.values().forEach(ObjectQueues::close);
    waker.fence();
  }

  /** Returns the ordinal of the ownership. */
  public long ownership() {
    return ownership;
  }

  /** For any thread: returns the count of the items for a destination. */
  public Tally tallyOf(String destination) {
    return tallies.computeIfAbsent(destination, _ -> new Tally());
  }

  /** For any thread: returns an object's part of a {@link Tally#backlog}, if it is in memory. */
  public long backlogOf(ObjectAddress object, String destination) {
    ObjectQueues queues = active.get(object);
    return queues == null ? 0 : queues.backlogFor(destination);
  }

  /**
   * For the loop: returns objects that have work for a send budget, though maybe not all of them.
   */
  public Stream<ObjectAddress> waitingFor(SendBudget sendBudget) {
    return waker.waitingFor(sendBudget);
  }

  /** At rest: checks the tallies and the alarms against the wake rows. */
  public void checkAtRest(ShardStore store) {
    var recounted = new TreeMap<String, Tally>();
    tallies.keySet().forEach(destination -> recounted.put(destination, new Tally()));
    WakeRows.forEach(
        store,
        ownership,
        (object, lanes) -> {
          for (Lane lane : lanes) {
            SendBudget sendBudget = factoryOf(lane.kind()).sendBudgetOf(object, lane);
            waker.checkAlarm(object, lane, sendBudget);
            recounted
                .computeIfAbsent(sendBudget.destination(), _ -> new Tally())
                .add(lane.backlog(), lane.inDoubt());
          }
        });
    recounted.forEach((destination, stored) -> {
      Tally kept = tallies.getOrDefault(destination, new Tally());
      Invariant.check(
          kept.backlog() == stored.backlog() && kept.inDoubt() == stored.inDoubt(),
          "the tally of " + destination + " is " + kept + ", and the rows have " + stored);
    });
  }

  /** On a worker: visits the lanes of the objects that are not in memory. */
  void scan(ShardStore store, BiConsumer<ObjectAddress, Lane> visitor) {
    WakeRows.forEach(
        store,
        ownership,
        (object, lanes) -> {
          if (census.claimForPass(wakeRowOf(object)) && isInherited(lanes)) {
            count(object, lanes);
          }
          if (!isActive(object)) {
            lanes.forEach(lane -> visitor.accept(object, lane));
          }
        });
    census.onPassEnded();
  }

  QueueConsumer.Factory factoryOf(Lane.Kind kind) {
    return factories.apply(kind);
  }

  ItemNumber nextNumber() {
    return new ItemNumber(ownership, made.incrementAndGet());
  }

  ItemNumber latestNumber() {
    return new ItemNumber(ownership, made.get());
  }

  /** For any thread: as {@link ObjectQueues#abandonedThrough}. */
  public ItemNumber abandonedThrough(ObjectAddress object) {
    return new ItemNumber(ownership, givenUpAt.getOrDefault(object, 0L));
  }

  long hashSeed() {
    return seed;
  }

  RandomGenerator newRandom() {
    return new SplittableRandom(seed + randoms.incrementAndGet());
  }

  boolean isActive(ObjectAddress object) {
    return active.containsKey(object);
  }

  void onActive(ObjectAddress object, ObjectQueues queues) {
    // A worker that was given up may come here late, and must not displace its successor.
    active.compute(object, (_, known) -> queues.isClosed() ? known : queues);
  }

  void setAlarm(ObjectAddress object, SendBudget sendBudget, long millis, long reckonedAtMillis) {
    waker.setAlarm(object, sendBudget, millis, reckonedAtMillis);
  }

  void clearTimersAlarm(ObjectQueues object) {
    waker.clearAlarm(object.turn().address(), SendBudget.TIMERS, object::isClosed);
  }

  private void count(ObjectAddress object, List<Lane> lanes) {
    for (Lane lane : lanes) {
      SendBudget sendBudget = factoryOf(lane.kind()).sendBudgetOf(object, lane);
      tallyOf(sendBudget.destination()).add(lane.backlog(), lane.inDoubt());
    }
  }

  private static boolean isInherited(List<Lane> lanes) {
    return !lanes.isEmpty() && lanes.getFirst().isInherited();
  }

  private static Key wakeRowOf(ObjectAddress object) {
    return Layout.qualify(object, Layout.WAKE);
  }
}
