package dev.holdfast.simulator.users;

import static dev.holdfast.simulator.check.ShowHistory.Observer.WATCHER;
import static dev.holdfast.simulator.core.Promise.SAVED_WRITES_SURVIVE;
import static dev.holdfast.simulator.core.Promise.WATCHERS_FOLLOW;
import static dev.holdfast.simulator.core.Time.millis;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.feed.Joiner;
import dev.holdfast.runtime.serving.feed.Watch;
import dev.holdfast.simulator.check.ShowHistory;
import dev.holdfast.simulator.check.Sighting;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.NodeProcess;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A browser on a show's live seat map. It reads at its own pace, and reconnects when it must. */
public final class Watcher {
  private static final int LISTED = 0;
  private static final int PACKED = 1;
  private static final int TOUCHED = 2;

  /** A relay keeps its watchers at least this long after it has lost touch with their shard. */
  private static final long STRANDED_NANOS = millis(20_000);

  private final ShowHistory show;
  private final Internet internet;
  private final Story story;
  private final Dice dice;
  private final long paceNanos;
  private @Nullable Connection connection;
  private @Nullable Machine onlyMachine;
  private double restlessness;
  private boolean isLeaving;

  public Watcher(ShowHistory show, Internet internet, Story story, Dice dice) {
    this.show = show;
    this.internet = internet;
    this.story = story;
    this.dice = dice;
    paceNanos = dice.scaled(millis(10), millis(500));
  }

  /** The chance, each time it looks, that it closes its connection for no reason. */
  public void setRestlessness(double chance) {
    restlessness = chance;
  }

  /** Connects to {@code machine}, and to any other once that connection ends. */
  public Watcher watchOn(Machine machine) {
    connect(machine);
    internet.scheduler().after(paceNanos, this::look);
    return this;
  }

  /** From now on it comes back to this machine, so that no other can stand in for it. */
  public Watcher insistOn(Machine machine) {
    onlyMachine = machine;
    return this;
  }

  /** Closes its connection when it next looks, and makes no other. */
  public void leave() {
    isLeaving = true;
    restlessness = 1;
  }

  /** The version of its map, or -1 if it has none. */
  public long version() {
    return connection == null ? -1 : connection.version;
  }

  public boolean isUpToDate() {
    return version() == show.newest();
  }

  private void connect(Machine machine) {
    connection = machine.node().filter(_ -> !isLeaving).map(Connection::new).orElse(null);
  }

  /** Reads what has been pushed to it. By itself it may not do that for a second. */
  public void lookNow() {
    if (connection == null || !connection.read()) {
      connect(onlyMachine != null ? onlyMachine : internet.anyMachine());
    }
  }

  private void look() {
    lookNow();
    internet.scheduler().after(dice.between(0, 2 * paceNanos), this::look);
  }

  private final class Connection implements Joiner {
    private final NodeProcess process;
    private final ShowHistory.Start start = show.start();
    private final char[] map = new char[show.seats()];
    private final Routed.ToFeed request = internet.routeToFeed("/shows/" + show.id() + "/watch");
    private long ticksCutOffAtAdmission;
    private long admittedAtNanos; // by the node's clock
    private long seenOpenAt;
    private @Nullable Watch watch;
    private long version = -1;
    private boolean refused;

    Connection(NodeProcess process) {
      this.process = process;
      process.post(node -> node.watch(request, this));
    }

    @Override
    public void admitted(Watch watch) {
      this.watch = watch;
      ticksCutOffAtAdmission = process.ticksCutOff();
      admittedAtNanos = process.nanos();
      seenOpenAt = internet.scheduler().now();
    }

    @Override
    public void refused(Response response) {
      SAVED_WRITES_SURVIVE.check(
          response.retryable(), () -> "a watcher of " + show.id() + " got " + response.status());
      refused = true;
    }

    /** Returns whether the connection is still open. */
    boolean read() {
      if (refused || process.isDead()) {
        return false;
      }
      if (watch == null || process.isPaused()) {
        return true;
      }
      boolean ended = watch.hasEnded();
      WATCHERS_FOLLOW.check(
          ended == (process.ticksCutOff() > ticksCutOffAtAdmission) || (ended && isStranded()),
          () ->
              "the feed of "
                  + show.id()
                  + (ended ? " failed" : " went on at a node that was cut off"));
      if (ended) {
        watch.close();
        return false;
      }
      seenOpenAt = internet.scheduler().now();
      Watch.Message message = watch.next(process.nanos());
      if (message != null) {
        receive(message.bytes());
      }
      if (dice.chance(restlessness)) {
        watch.close();
        return false;
      }
      return true;
    }

    /** The node's verdict may be a quarter of a second old when it acts on it. */
    private boolean isStranded() {
      return process.nanos() - admittedAtNanos >= STRANDED_NANOS
          && process.hasLostTouchWith(request.object(), seenOpenAt - millis(500));
    }

    private void receive(byte[] message) {
      story.absorb(message);
      story.count(Moment.WATCHER_UPDATED);
      long before = version;
      decode(new Decoder(message));
      story.whisper("watcher", () -> "has " + show.id() + " at version " + version);
      WATCHERS_FOLLOW.check(
          version >= before, () -> show.id() + " went back from " + before + " to " + version);
      var sighting = new Sighting.OfMap(new String(map));
      if (before < 0) {
        show.answered(WATCHER, start, version, sighting);
      } else {
        show.saw(WATCHER, version, sighting);
      }
    }

    private void decode(Decoder in) {
      int kind = in.tag();
      if (kind == TOUCHED) {
        long from = in.number();
        WATCHERS_FOLLOW.check(
            from <= version, () -> "a watcher at " + version + " got the changes after " + from);
      } else {
        WATCHERS_FOLLOW.check(kind == LISTED || kind == PACKED, () -> "unknown message " + kind);
        Arrays.fill(map, '0');
      }
      version = in.number();
      if (kind == PACKED) {
        byte[] packed = in.raw(Math.ceilDiv(map.length + show.idleSeats(), 4));
        in.expectEnd();
        for (int seat = 0; seat < map.length; seat++) {
          map[seat] = (char) ('0' + ((packed[seat / 4] >> (2 * (seat % 4))) & 3));
        }
      }
      for (int seat = -1; in.hasMore(); ) {
        int entry = in.count();
        seat += 1 + (entry >> 2);
        map[seat] = (char) ('0' + (entry & 3));
      }
    }
  }
}
