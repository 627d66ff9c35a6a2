package dev.holdfast.runtime.backup.upload;

import static dev.holdfast.runtime.backup.file.Eras.STEP_MILLIS;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.port.Clock;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The time by which a node dates its entries. It never goes back, and is never behind a time that
 * the node has heard of. So an effect is never dated before its cause, whatever the wall clocks
 * say.
 *
 * <p>On a node that uploads, it runs by the monotonic clock, and leaves that course only as far as
 * a majority's wall clocks demand. It follows their drift at once, and a step only if that lasts,
 * in a new {@linkplain Eras era}. See journal/the-backups-time.md. For the loop only.
 */
final class LogClock {
  /** A clock that is no further ahead of the majority's readings may just be fresher. */
  private static final long FRESHER_MILLIS_MAX = 1_000;

  private final Clock clock;
  private final ClockReadings readings;
  private Supplier<Set<NodeId>> electorate = Set::of;
  private @Nullable BackupSettings settings;
  private long millis;
  private long era;
  private long floorMillis;

  /** Of the date over the monotonic clock. */
  private long leadMillis;

  private boolean isRunning;

  /** Until then, the time may be that of the cluster's last write before an outage. */
  private boolean isSettled;

  private long settlements;
  private long beganNanos;
  private boolean hearsMajority;

  /** Until then, its course may rest on a burst of frames that had been held up. */
  private boolean isFresh;

  private @Nullable Step doubted;

  private record Step(long leadMillis, long sinceNanos, long millis) {}

  LogClock(Clock clock) {
    this.clock = clock;
    readings = new ClockReadings(clock);
  }

  /**
   * Has it follow the wall clocks of those nodes, this one included, and of any that it hears. They
   * are none while the node does not know its cluster.
   */
  void follow(Supplier<Set<NodeId>> electorate, BackupSettings settings) {
    this.electorate = electorate;
    this.settings = settings;
  }

  /** It is 0 until the node has heard a time or served a shard, since it does not know the era. */
  long now() {
    if (isRunning) {
      millis = Math.max(millis, courseMillis());
    }
    return millis;
  }

  /** Returns a time that no entry so far is dated after, without reading any clock. */
  long last() {
    return millis;
  }

  /** Unlike {@link #now}, it never stands still. */
  long courseMillis() {
    return Eras.timeOf(era, readings.steadyMillis() + leadMillis);
  }

  /** Returns how far the node's own clock is ahead, while stale news may be the reason. */
  long possibleDelayMillis() {
    return isFresh || !isRunning ? 0 : Math.max(0, readings.ownLead() - leadMillis);
  }

  long floorMillis() {
    return floorMillis;
  }

  boolean isSettled() {
    return isSettled;
  }

  /** Whether it is settled, and would have heard if a majority had gone on in another era. */
  boolean isShared() {
    return isSettled && hearsMajority;
  }

  /**
   * Returns the time of a step forward that it has seen and not yet followed, or 0. A restart would
   * take that for an outage.
   */
  long unfollowedMillis() {
    return doubted != null && doubted.leadMillis > leadMillis ? doubted.millis : 0;
  }

  /** Counts how often it has become settled. */
  long settlements() {
    return settlements;
  }

  /** Whether a clock says that the time is wrong, and no majority has yet said otherwise. */
  boolean isDisputed() {
    if (settings == null || isSettled) {
      return false;
    }
    long[] leads = readings.leadsWith(readings.ownLead());
    return !isNear(leads[0]) || !isNear(leads[leads.length - 1]);
  }

  void hear(long theirs) {
    if (theirs > millis) {
      millis = theirs;
      if (settings != null && (!isRunning || theirs - courseMillis() > STEP_MILLIS)) {
        setCourse(theirs);
        leadMillis = freshened(leadMillis, readings.ownLead());
        isSettled = false;
        review(false);
      }
    }
  }

  /**
   * Takes a {@link TimeNote}. Its era may be over, so it starts no course. One of a later era may
   * be of a step that nobody followed, so a time that is settled goes first.
   */
  void stayFrom(long fromMillis) {
    if (isSettled && Eras.of(fromMillis) > era) {
      return;
    }
    floorMillis = Math.max(floorMillis, fromMillis);
    if (isRunning) {
      hear(floorMillis);
    }
  }

  /** Takes a peer's wall clock, and its time, which has been {@linkplain #hear heard}. */
  void onReading(NodeId peer, long wallMillis, long theirs, boolean isTheirsSettled) {
    readings.add(peer, wallMillis);
    if (isRunning && !isSettled) {
      if (isTheirsSettled && Eras.of(theirs) == era) {
        setCourse(Math.max(theirs, courseMillis()));
        floorMillis = Eras.of(floorMillis) > era ? 0 : floorMillis;
        if (!mayBeStale(wallMillis)) {
          settle();
        }
      }
      review(false);
    }
  }

  /** A shard is about to be served. A node that has heard no other clock must go by its own. */
  void beginWith(long stampMillis) {
    hear(stampMillis);
    hear(floorMillis);
    if (settings != null && !isSettled) {
      if (!isRunning) {
        setCourse(1);
      }
      if (readings.peers().isEmpty()) {
        leadMillis = Math.max(leadMillis, readings.ownLead());
      }
      review(false);
    }
  }

  /** Returns the present moment, after which all later entries will be dated. */
  long cut() {
    long moment = now();
    millis = moment + 1;
    return moment;
  }

  /** Compares its course with the wall clocks. */
  void review(boolean mayStep) {
    if (!isRunning || settings == null) {
      return;
    }
    readings.forgetOlderThan(settings.silenceNanos());
    long own = readings.ownLead();
    long[] leads = readings.leadsWith(own);
    Set<NodeId> nodes = electorate.get();
    long strangers = readings.peers().stream().filter(it -> !nodes.contains(it)).count();
    int all = (int) Math.max(leads.length, nodes.size() + strangers);
    int majority = all / 2 + 1;
    hearsMajority = leads.length >= majority && !nodes.isEmpty();
    if (!hearsMajority) {
      doubted = null;
      // A shard may be served while so few are heard.
      if (!isSettled && leads.length > 1) {
        leadMillis = Math.max(leadMillis, freshened(leads[0], own));
      }
      return;
    }
    long least = leads[leads.length - majority];
    long most = leads[majority - 1];
    long wanted = demandOf(own, least, most);
    if (Math.abs(wanted - leadMillis) <= STEP_MILLIS || (!isSettled && wanted > leadMillis)) {
      leadMillis = wanted;
      isFresh |= readings.peersHeardSince(beganNanos + settings.periodNanos()) + 1 >= majority;
      doubted = null;
    } else if (Math.abs(wanted - own) > STEP_MILLIS) {
      doubted = null; // The readings may be stale. If not, their own nodes will take the step.
    } else if (doubted == null || Math.abs(wanted - doubted.leadMillis) > STEP_MILLIS) {
      doubted = new Step(wanted, clock.nanos(), nextEraAt(wanted));
    } else if (mayStep && clock.nanos() - doubted.sinceNanos > settings.doubtNanos()) {
      setCourse(nextEraAt(wanted));
    }
    // Clocks that are seconds apart are borne with only if no other can come to decide.
    if (!isSettled
        && possibleDelayMillis() <= FRESHER_MILLIS_MAX
        && most - least <= STEP_MILLIS
        && leadMillis - most <= FRESHER_MILLIS_MAX
        && (most - leadMillis <= FRESHER_MILLIS_MAX || leads.length == all)) {
      settle();
    }
  }

  /** A node's first news may have been held up for long, if its own clock says so. */
  private boolean mayBeStale(long theirWallMillis) {
    return settings != null
        && clock.nanos() - beganNanos < settings.periodNanos()
        && possibleDelayMillis() > FRESHER_MILLIS_MAX
        && clock.wallMillis() - theirWallMillis > FRESHER_MILLIS_MAX;
  }

  private long nextEraAt(long lead) {
    return Eras.timeOf(Math.min(era + 1, Eras.LAST), readings.steadyMillis() + lead);
  }

  private boolean isNear(long lead) {
    return Math.abs(lead - leadMillis) <= FRESHER_MILLIS_MAX;
  }

  private void settle() {
    isSettled = true;
    settlements++;
  }

  /** A majority has at least one lead, and a majority at most the other. */
  private long demandOf(long own, long least, long most) {
    // Readings that are delayed must not hold back a time that the node's own clock bears out.
    long ceiling = own - leadMillis <= STEP_MILLIS ? Math.max(own, most) : most;
    return Math.max(freshened(least, own), Math.min(leadMillis, ceiling));
  }

  private static long freshened(long lead, long own) {
    return own - lead <= FRESHER_MILLIS_MAX ? Math.max(own, lead) : lead;
  }

  private void setCourse(long nowMillis) {
    era = Eras.of(nowMillis);
    leadMillis = Eras.dateOf(nowMillis) - readings.steadyMillis();
    beganNanos = isRunning ? beganNanos : clock.nanos();
    isRunning = true;
    doubted = null;
  }
}
