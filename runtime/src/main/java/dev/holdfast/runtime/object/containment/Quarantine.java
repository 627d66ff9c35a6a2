package dev.holdfast.runtime.object.containment;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.object.containment.Restriction.State;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the objects of one shard whose events kill their owners, and those that an operator has
 * suspended. For the loop only.
 *
 * <p>Blame takes two pieces of evidence. The log says what an owner was doing: while a risky turn
 * runs, it holds an <em>accusation</em>, which is withdrawn when the turn ends. The node's next run
 * says how that owner ended, and only a heap that ran out counts as a death. So an owner that is
 * deposed, stopped or killed from outside leaves a suspect, which simply runs again.
 *
 * <p>A turn is risky if it is slow, as exhausting a heap is, or if it is a {@linkplain Trials
 * trial}. A quick turn of an object with no restriction writes nothing.
 */
public final class Quarantine {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

  /** Two deaths may be chance, so the object gets one more trial after this long. */
  private static final long LAST_TRIAL_AFTER_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final int DEATHS_TO_QUARANTINE = 2;

  /** Each call backs off for at most four seconds, so this is time to park its answer. */
  private static final long BRIEF_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A node that has not been restarted in this time is not waited for. */
  private static final long RESTART_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** An event that has not come again in this time was a request that nobody repeats. */
  private static final long SUSPICION_NANOS = TimeUnit.MINUTES.toNanos(10);

  final Ownership ownership;
  final CrashLoop crashLoop;
  private final Clock clock;
  private final Function<ObjectAddress, @Nullable Supervisor> supervisors;
  private final List<Supervisor> awaitingCommitted = new ArrayList<>();
  private final Consumer<ObjectAddress> retryParked;
  private final Map<ObjectAddress, InForce> restricted = new LinkedHashMap<>();
  private final SavedRestrictions saved;

  private record InForce(Restriction restriction, long sinceNanos) {}

  /**
   * Makes the quarantine of an ownership that begins now.
   *
   * @param supervisors gives that of an object which is in memory, or else null
   * @param retryParked has the parked events of an object tried again
   */
  public Quarantine(
      Ownership ownership,
      Clock clock,
      Head head,
      Function<ObjectAddress, @Nullable Supervisor> supervisors,
      Consumer<ObjectAddress> retryParked) {
    long now = clock.nanos();
    this.ownership = ownership;
    this.clock = clock;
    this.supervisors = supervisors;
    crashLoop = new CrashLoop(ownership, head, now);
    this.retryParked = retryParked;
    saved = new SavedRestrictions(ownership);
    head.restrictions()
        .forEach((object, stored) -> {
          Restriction found = Restriction.decode(stored);
          restricted.put(object, new InForce(found, now));
          saved.add(object, found, 0, now);
          if (found.state() == State.QUARANTINED) {
            logQuarantine(object, found);
          }
        });
  }

  /** Stops an object. A turn of it that is stuck is given up, and changes nothing. */
  public void suspend(ObjectAddress object) {
    LOG.warn("{} is suspended", object);
    stop(object, State.SUSPENDED);
  }

  /** Suspends an object that is not stopped yet, and resumes it ten seconds later. */
  public void suspendBriefly(ObjectAddress object) {
    Restriction before = restrictionOf(object);
    if (before == null || !before.stopsObject()) {
      LOG.warn("{} is suspended for a few seconds, because it is stuck", object);
      stop(object, State.BRIEFLY_SUSPENDED);
    }
  }

  /** Lets an object run again if it was stopped, and has its parked events tried. */
  public void resume(ObjectAddress object) {
    // First, so that no prefix of the log has the object running with its events left parked.
    retryParked.accept(object);
    Restriction before = restrictionOf(object);
    if (before != null) {
      LOG.info("{} is resumed", object);
      Supervisor loaded = supervisors.apply(object);
      if (before.stopsObject() && loaded != null) {
        // A3: they were let in because the timers were parked, and would now run before those.
        loaded.object.refuseOlderThan(clock.nanos() + 1, Refusal.STOPPED);
      }
      apply(object, before.deaths() == 0 ? null : before.in(State.SUSPECT));
    }
  }

  /** Lets an object run again, if it is quarantined for an event of this name. */
  public void drop(ObjectAddress object, String event) {
    Restriction before = restrictionOf(object);
    if (before != null
        && before.state() == State.QUARANTINED
        && before.event().name().equals(event)) {
      apply(object, before.in(State.DROPPED));
    }
  }

  /** Returns the objects that are quarantined or suspended, as far as that is committed. */
  public Stream<StoppedObject> stopped(long nowNanos) {
    return saved.list(nowNanos);
  }

  /** Lifts the restrictions that have lasted long enough. */
  public void tick(long nowNanos) {
    crashLoop.tick(nowNanos);
    saved.advance();
    if (restricted.isEmpty()) {
      return;
    }
    for (ObjectAddress object : List.copyOf(restricted.keySet())) {
      InForce inForce = review(object);
      if (inForce != null && ownership.hasRoom()) {
        expire(object, inForce.restriction, nowNanos - inForce.sinceNanos);
      }
    }
  }

  /** Returns for how long {@link #tick} has nothing to do, and {@link #stopped} nothing to say. */
  public long restNanos(long nowNanos) {
    return restricted.isEmpty() && saved.isEmpty() ? crashLoop.restNanos(nowNanos) : 0;
  }

  /** Lets the turns begin whose accusations have been committed. */
  public void advanced(long nowNanos) {
    if (!awaitingCommitted.isEmpty()) {
      awaitingCommitted.removeIf(held -> held.release(ownership.committed(), nowNanos));
    }
  }

  /** Has a supervisor released once the log is committed far enough. */
  void awaitCommitted(Supervisor held, long nowNanos) {
    if (!held.release(ownership.committed(), nowNanos)) {
      awaitingCommitted.add(held);
    }
  }

  @Nullable Restriction restrictionOf(ObjectAddress object) {
    InForce inForce = restricted.get(object);
    return inForce == null ? null : inForce.restriction;
  }

  /**
   * Returns whether an object's trial may begin. Once its event has seen one heap run out, the
   * trial waits to hear how any later owner ended, or it might cost a third before the second has
   * spoken.
   */
  boolean mayTry(ObjectAddress object, long nowNanos) {
    InForce inForce = review(object);
    if (inForce == null || inForce.restriction.deaths() == 0) {
      return true;
    }
    long ageNanos = nowNanos - inForce.sinceNanos;
    if (inForce.restriction.state() == State.SLOW_SUSPECT && ageNanos < Trials.WAIT_NANOS_MAX) {
      return false;
    }
    return inForce.restriction.lostOwners().isEmpty() || ageNanos >= RESTART_NANOS;
  }

  /** Returns whether the object has seen a heap run out, and its last trial was not alone. */
  boolean mustRunAlone(ObjectAddress object) {
    Restriction now = restrictionOf(object);
    return now != null
        && now.deaths() > 0
        && (now.state() == State.CROWDED_SUSPECT || now.state() == State.SLOW_SUSPECT);
  }

  /**
   * Records that an event is running, and returns the position of that entry. Only a trial that
   * runs alone can lead to quarantine, because a heap that is running out makes its neighbours'
   * turns slow as well.
   */
  long accuse(ObjectAddress object, Label event, Company company) {
    Restriction before = restrictionOf(object);
    if (before != null && before.stopsObject()) {
      return ownership.committed();
    }
    Restriction history =
        before != null && (company != Company.ANY || before.suspects(event))
            ? before
            : new Restriction(State.SUSPECT, event);
    return log(object, history.ifLostDuring(event, ownership.owner(), company));
  }

  /** Records that an accused event has ended without harm. */
  void acquit(ObjectAddress object, Label event) {
    Restriction before = restrictionOf(object);
    if (before != null && before.suspects(event)) {
      apply(object, null);
    } else {
      withdraw(object);
    }
  }

  /** Takes back an accusation, and leaves what was known before it. */
  void withdraw(ObjectAddress object) {
    log(object, restrictionOf(object));
  }

  /** Takes in what has been heard of an object's lost owners, and returns what is then in force. */
  private @Nullable InForce review(ObjectAddress object) {
    InForce before = restricted.get(object);
    if (before == null || !before.restriction.awaitsFates()) {
      return before;
    }
    Restriction after = before.restriction.given(ownership::fateOf);
    if (after.deaths() > before.restriction.deaths() && after.deaths() >= DEATHS_TO_QUARANTINE) {
      logQuarantine(object, after);
      apply(object, after.in(State.QUARANTINED));
    } else {
      // Not logged, because that would replace the accusation of a turn that is running.
      restricted.put(object, new InForce(after, before.sinceNanos));
    }
    return restricted.get(object);
  }

  private static void logQuarantine(ObjectAddress object, Restriction restriction) {
    LOG.error(
        "{} is quarantined, because {} owners crashed or ran out of heap while they ran its {}",
        object,
        restriction.deaths(),
        restriction.event().name());
  }

  private void expire(ObjectAddress object, Restriction restriction, long ageNanos) {
    if (!restriction.stopsObject() && ageNanos >= SUSPICION_NANOS) {
      apply(object, null);
    } else if (restriction.state() == State.QUARANTINED
        && restriction.deaths() <= DEATHS_TO_QUARANTINE
        && ageNanos >= LAST_TRIAL_AFTER_NANOS) {
      resume(object);
    } else if (restriction.state() == State.BRIEFLY_SUSPENDED
        && ageNanos >= BRIEF_SUSPENSION_NANOS) {
      resume(object);
    }
  }

  private void stop(ObjectAddress object, State state) {
    Restriction before = restrictionOf(object);
    apply(object, before == null ? new Restriction(state, Label.NONE) : before.in(state));
  }

  private void apply(ObjectAddress object, @Nullable Restriction restriction) {
    long now = clock.nanos();
    if (restriction == null) {
      restricted.remove(object);
    } else {
      restricted.put(object, new InForce(restriction, now));
    }
    saved.add(object, restriction, log(object, restriction), now);
    Supervisor loaded = supervisors.apply(object);
    if (loaded != null) {
      loaded.quarantineCheck().restrict(restriction);
    }
  }

  private long log(ObjectAddress object, @Nullable Restriction restriction) {
    Key key = Layout.qualify(object, Layout.RESTRICTIONS);
    var entry = new Changes();
    if (restriction == null) {
      entry.delete(key.bytes());
    } else {
      entry.put(key.bytes(), restriction.encode());
    }
    return ownership.append(entry.toBytes());
  }
}
