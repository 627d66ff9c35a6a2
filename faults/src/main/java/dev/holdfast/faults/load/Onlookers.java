package dev.holdfast.faults.load;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.http.Call;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * People who only look at a show's counts and seats, through one node for a few waves. Enough come
 * at once for that node to answer from a view, and the rest while its probes are under way.
 */
final class Onlookers {
  private static final int WAVES = 4;
  private static final int AT_ONCE = 40;
  private static final int STRAGGLERS = 16;
  private static final Duration BETWEEN_WAVES = Duration.ofMillis(400);

  private final Doors doors;
  private final Supplier<Show> shows;
  private final Thread thread;
  private volatile boolean leaving;

  /** They have connections of their own, so that they take no buyer's place at a silent node. */
  Onlookers(List<Door> doors, Recorder recorder, Supplier<Show> shows) {
    this.doors = new Doors(doors.stream().map(Door::another).toList(), recorder);
    this.shows = shows;
    thread = Thread.startVirtualThread(this::throng);
  }

  /** Sends nothing more. */
  void leave() {
    leaving = true;
  }

  /** Returns whether they have left, and every answer has been recorded. */
  boolean areIdle() {
    return !thread.isAlive() && doors.areIdle();
  }

  void close() {
    leave();
    doors.all().forEach(Door::close);
  }

  private void throng() {
    while (!leaving) {
      Door door = doors.all().get(ThreadLocalRandom.current().nextInt(doors.all().size()));
      Show show = shows.get();
      for (int wave = 0; wave < WAVES && !leaving; wave++) {
        for (int i = 0; i < AT_ONCE + STRAGGLERS && !leaving && door.admits(); i++) {
          look(door, show);
          if (i >= AT_ONCE) {
            Time.sleep(Duration.ofMillis(1));
          }
        }
        Time.sleep(BETWEEN_WAVES);
      }
    }
  }

  private void look(Door door, Show show) {
    boolean atASeat = ThreadLocalRandom.current().nextInt(3) == 0;
    String path = show.path() + (atASeat ? "/seats/" + show.someSeats(1)[0] : "");
    var _ = doors.send(door, show.season(), Call.get(path));
  }
}
