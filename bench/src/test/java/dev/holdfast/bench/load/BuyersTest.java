package dev.holdfast.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.holdfast.bench.Plans;
import dev.holdfast.bench.plan.Demand;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.ShowNames;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.record.Measure;
import dev.holdfast.bench.record.RunClock;
import dev.holdfast.bench.wire.Loop;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real lanes and sockets, against a server that misbehaves on purpose. */
@Timeout(60)
class BuyersTest {
  private static final Plan PLAN = Plans.hot(100, 10_000, 1, Plan.Backend.PEER);

  private final Loop server = new Loop("server", PLAN);
  private final Map<String, AtomicInteger> attemptsByKey = new ConcurrentHashMap<>();

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void aRequestKeepsItsKeyAndItsClockThroughRefusalsAndBrokenConnections() {
    var findings =
        run(
            Refusals.RETRY,
            30_000_000,
            attempt -> attempt == 1 ? 429 : attempt == 2 ? 0 : attempt == 3 ? 503 : 409);
    assertThat(findings.wrongExamples()).isEmpty();
    assertThat(times(findings, Measure.TAKEN).getTotalCount())
        .isEqualTo(attemptsByKey.size())
        .isGreaterThan(50);
    assertThat(times(findings, Measure.TAKEN).getMinValue())
        .isGreaterThan(45_000); // Two back-offs.
    assertThat(times(findings, Measure.RETRIED_LOST).getTotalCount())
        .isEqualTo(attemptsByKey.size());
    assertThat(times(findings, Measure.STAYED).getTotalCount()).isZero();
  }

  @Test
  void refusalsCanBeCountedInsteadOfRetried() {
    var findings = run(Refusals.COUNT, 30_000_000, _ -> 429);
    assertThat(times(findings, Measure.REFUSED).getTotalCount())
        .isEqualTo(attemptsByKey.size())
        .isGreaterThan(50);
    assertThat(attemptsByKey.values()).allMatch(attempts -> attempts.get() == 1);
  }

  @Test
  void aBuyerWhoLeavesDoesSoAtTheFirstRefusalOfAnyAttempt() {
    var findings = run(Refusals.LEAVE, 30_000_000, attempt -> attempt == 1 ? 0 : 503);
    assertThat(times(findings, Measure.REFUSED).getTotalCount())
        .isEqualTo(attemptsByKey.size())
        .isGreaterThan(50);
    assertThat(attemptsByKey.values()).allMatch(attempts -> attempts.get() == 2);
  }

  @Test
  void requestsKeepComingDueWhileNoneIsAnswered() {
    var findings = run(Refusals.RETRY, 300_000, _ -> 503);
    assertThat(times(findings, Measure.UNANSWERED).getTotalCount())
        .isEqualTo(times(findings, Measure.OWN_LAG).getTotalCount())
        .isGreaterThan(50);
    assertThat(findings.longestStallMillis(Traffic.HOT, 0, 1)).isEqualTo(1000);
  }

  @Test
  void arrivalsArePoissonAtTheRateAskedFor() {
    var arrivals = new Arrivals(1000, new Demand(PLAN, Traffic.HOT), 1);
    long last = 0;
    int longGaps = 0;
    for (int i = 0; i < 100_000; i++) {
      long next = arrivals.nextMicros();
      if (next - last > 2000) longGaps++;
      last = next;
    }
    assertThat(last / 1e6).isCloseTo(100, within(1.0));
    assertThat(longGaps / 1e5).isCloseTo(Math.exp(-2), within(0.005));
  }

  /** A status of 0 breaks the connection. */
  private Findings run(
      Refusals refusals, long patienceMicros, IntFunction<Integer> statusOfAttempt) {
    var address =
        server.listen(
            new InetSocketAddress("127.0.0.1", 0),
            channel ->
                channel
                    .pipeline()
                    .addLast(
                        new HttpRequestDecoder(),
                        new HttpObjectAggregator(1024),
                        new Server(statusOfAttempt)));
    var nodes = List.of(URI.create("http://127.0.0.1:" + address.getPort()));
    var client =
        new ClientSettings(0, 30_000_000, patienceMicros, refusals, List.of(), false, false);
    var clock = new RunClock(0);
    try (var buyers =
        new Buyers(new Setup(PLAN, client, new ShowNames("s"), nodes, Map.of(), 0, clock))) {
      clock.startAt(clock.sharedNanos());
      buyers.run();
      var loop = buyers.loops().getFirst();
      return loop.ask(loop.recorder()::takeFindings);
    }
  }

  private static Histogram times(Findings findings, Measure measure) {
    return findings.timeline().sum(Traffic.HOT, List.of(measure), 0, 1);
  }

  private final class Server extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final IntFunction<Integer> statusOfAttempt;

    Server(IntFunction<Integer> statusOfAttempt) {
      this.statusOfAttempt = statusOfAttempt;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      var key = request.headers().get("Idempotency-Key");
      int status = 404;
      if (key != null) {
        int attempt =
            attemptsByKey.computeIfAbsent(key, _ -> new AtomicInteger()).incrementAndGet();
        status = statusOfAttempt.apply(attempt);
      }
      var body = "{\"code\":\"seat_taken\",\"version\":1}";
      var response =
          "HTTP/1.1 " + status + " X\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
      if (status == 0) context.close();
      else context.writeAndFlush(Unpooled.copiedBuffer(response, US_ASCII));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
