package dev.holdfast.faults.load;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Event.Hangup;
import dev.holdfast.faults.history.Event.Push;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.MapMessage;
import dev.holdfast.faults.http.Watcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Browsers that come, watch a show for a while, and go. Some stop reading for a time. */
final class Audience {
  private final Doors doors;
  private final Recorder recorder;
  private final Supplier<Show> shows;
  private final List<Thread> browsers = new ArrayList<>();
  private final AtomicLong serial = new AtomicLong();
  private volatile boolean closing;
  private volatile @Nullable Map<Show, Integer> finalVersions;

  Audience(Doors doors, Recorder recorder, Supplier<Show> shows) {
    this.doors = doors;
    this.recorder = recorder;
    this.shows = shows;
  }

  void admit(int count) {
    for (int i = 0; i < count; i++) {
      browsers.add(Thread.startVirtualThread(this::browse));
    }
  }

  /** Has those who are watching stay, until {@link #dismiss}. */
  void keep() {
    closing = true;
  }

  /** Lets each watcher go once it has seen its show's final version, or has given up. */
  void dismiss(Map<Show, Integer> finalVersions) {
    closing = true;
    this.finalVersions = finalVersions;
    Time.await(
        Workload.RECOVERY_LIMIT.multipliedBy(2),
        () -> browsers.stream().noneMatch(Thread::isAlive));
  }

  private void browse() {
    while (!closing) {
      watch(shows.get(), doors.any());
      Time.sleep(Duration.ofMillis(50));
    }
  }

  private void watch(Show show, Door door) {
    var random = ThreadLocalRandom.current();
    String season = show.season().name();
    long id = serial.incrementAndGet();
    long start = Time.now();
    var latest = new AtomicReference<byte[]>();
    boolean patient;
    boolean dropped;
    try (var watcher =
        door.watch(
            show.name(),
            message -> {
              recorder.record(
                  season, new Push(start, Time.now(), door.name(), show.name(), id, message));
              latest.set(message);
            })) {
      if (random.nextInt(8) == 0) {
        stay(watcher, Duration.ofMillis(500), () -> false);
        watcher.setReading(false);
        stay(watcher, Duration.ofSeconds(2), () -> false);
        watcher.setReading(true);
      }
      int stayMillis = random.nextBoolean() ? random.nextInt(100, 600) : random.nextInt(20_000);
      stay(watcher, Duration.ofMillis(stayMillis), () -> closing);
      patient = closing && awaitFinalVersion(watcher, show, latest) && isAlive(door, show);
      dropped = !watcher.isOpen();
    }
    if (latest.get() != null || patient) {
      recorder.record(
          season, new Hangup(start, Time.now(), door.name(), show.name(), id, dropped, patient));
    }
  }

  private boolean awaitFinalVersion(Watcher watcher, Show show, AtomicReference<byte[]> latest) {
    stay(watcher, Duration.ofDays(1), () -> finalVersions != null);
    Map<Show, Integer> versions = finalVersions;
    Integer version = versions == null ? null : versions.get(show);
    if (version == null) {
      return false;
    }
    if (latest.get() != null) {
      watcher.ping();
    }
    stay(watcher, Workload.RECOVERY_LIMIT, () -> hasReached(latest.get(), version));
    return watcher.isOpen();
  }

  /** A connection to a machine that was destroyed stays open, and is promised nothing. */
  private boolean isAlive(Door door, Show show) {
    return doors.send(door, show.season(), Call.get(show.path())).join().status() > Answer.SILENCE;
  }

  private static boolean hasReached(byte @Nullable [] message, int version) {
    try {
      return message != null && MapMessage.decode(message).version() >= version;
    } catch (IllegalArgumentException garbled) {
      return true; // It is in the record, where the check will find it.
    }
  }

  private static void stay(Watcher watcher, Duration limit, BooleanSupplier done) {
    Time.await(limit, () -> !watcher.isOpen() || done.getAsBoolean());
  }
}
