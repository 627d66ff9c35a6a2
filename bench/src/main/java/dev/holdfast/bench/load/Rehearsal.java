package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Tour;
import dev.holdfast.bench.record.RunClock;
import dev.holdfast.bench.wire.Loop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Runs the buyers for a moment against a {@link StandIn} in their own process, so that they are
 * compiled before a run that has no warm-up, while the servers stay cold. Nothing of it is kept.
 */
public final class Rehearsal {
  private static final int SECONDS = 2;
  private static final int ROUNDS = 3;

  /** More would only swamp the stand-in's one thread. */
  private static final int SALE_RATE_MAX = 15_000;

  private static final int CROWD_MAX = 5_000;
  private static final int CONNECTIONS = 200;

  private Rehearsal() {}

  public static void run(Setup real) throws IOException {
    var whole = real.plan();
    var hot = whole.hot();
    int rate =
        hot.mix() == null
            ? hot.rate()
            : Math.min(
                hot.rate(), (int) (SALE_RATE_MAX / hot.mix().showRequests() * whole.workers()));
    var mix = hot.mix() == null ? null : hot.mix().withCrowdOfAtMost(CROWD_MAX * whole.workers());
    var calm = new Plan.Hot(rate, hot.seats(), hot.contested(), 0, mix, List.of(), Tour.NONE);
    var plan =
        new Plan(
            whole.workload(), 0, SECONDS, whole.workers(), calm, whole.others(), whole.backend());
    try (var loop = new Loop("stand-in", plan)) {
      var standIn = new StandIn(hot.seats());
      var nodes =
          Stream.generate(() -> loop.listen(new InetSocketAddress("127.0.0.1", 0), standIn::serve))
              .limit(2)
              .map(address -> URI.create("http://127.0.0.1:" + address.getPort()))
              .toList();
      var hasty =
          new ClientSettings(
              CONNECTIONS, 150_000, 500_000, true, List.of(), real.client().browsers(), false);
      // Starting and ending throw compiled code away, so it is the last round's that stays.
      for (int round = 0; round < ROUNDS; round++) {
        var clock = new RunClock(0);
        try (var buyers =
            new Buyers(
                new Setup(plan, hasty, real.names(), nodes, Map.of(), real.worker(), clock))) {
          clock.startAt(clock.sharedNanos());
          buyers.run();
          for (var lane : buyers.loops()) lane.ask(lane.recorder()::takeFindings).encode();
        }
      }
    }
  }
}
