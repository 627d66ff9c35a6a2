package dev.holdfast.bench.sockets;

import dev.holdfast.bench.cluster.Node;
import dev.holdfast.bench.cluster.OwnCluster;
import dev.holdfast.bench.wire.Web;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends messages at a fixed rate to one object, and times each from when it was due to its echo.
 */
@Command(
    name = "sockets",
    description = "Many two-way WebSockets on one object, which echoes each message.")
public final class SocketsCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Spec private CommandSpec spec;

  @Option(names = "--sockets", paramLabel = "N", description = "Spread over all nodes.")
  private int sockets = 10_000;

  @Option(names = "--rate", paramLabel = "N", description = "Messages a second, in all.")
  private int rate = 50_000;

  @Option(
      names = "--write-percent",
      paramLabel = "N",
      description = "Of turns that store their message.")
  private int writePercent = 10;

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      defaultValue = "10s",
      description = "Load that is not timed.")
  private Duration warmup;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      defaultValue = "20s",
      description = "Load that is timed.")
  private Duration duration;

  @Option(names = "--kill-owner", description = "Half way through. The owner then gets no sockets.")
  private boolean killsOwner;

  @Option(names = "--nodes", paramLabel = "N", description = "The size of its cluster.")
  private int nodes = 3;

  @Option(names = "--threads", paramLabel = "N", description = "Of the load generator.")
  private int threads = 6;

  @Option(names = "--base-port", paramLabel = "PORT", description = "The cluster's first.")
  private int basePort = 7000;

  @Option(names = "--out", paramLabel = "DIR", description = "Where the cluster's logs go.")
  private Path out = Path.of("bench-results", "sockets");

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (killsOwner && writePercent < 100) {
      throw new ParameterException(
          spec.commandLine(),
          "--kill-owner needs --write-percent 100, as other echoes may be lost");
    }
    if (threads < 1 || sockets < threads || rate < 1 || writePercent < 0 || writePercent > 100) {
      throw new ParameterException(
          spec.commandLine(), "it takes a socket for each thread, a rate, and a percentage");
    }
    Path root = Path.of(System.getProperty("holdfast.root", "."));
    Path jar = root.resolve("faults/forum/target/holdfast-forum.jar");
    var options = List.of("--app=" + jar, "--nodes=" + nodes, "--base-port=" + basePort);
    EventLoopGroup loops =
        new MultiThreadIoEventLoopGroup(
            threads, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    try (var cluster =
        OwnCluster.start(root, Path.of(System.getProperty("java.io.tmpdir")), options, out)) {
      return run(cluster.nodes(), loops);
    } finally {
      var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  private int run(List<Node> all, EventLoopGroup loops) throws IOException, InterruptedException {
    Optional<Node> victim = killsOwner ? Optional.of(ownerAmong(all)) : Optional.empty();
    List<URI> entries =
        all.stream().filter(it -> !victim.equals(Optional.of(it))).map(Node::http).toList();
    var talkers = new ArrayList<Talkers>();
    for (int i = 0; i < threads; i++) {
      talkers.add(new Talkers(loops.next(), entries, (sockets + i) / threads, writePercent));
    }
    for (Talkers each : talkers) {
      each.connect();
    }
    long beginNanos = System.nanoTime();
    long timedNanos = beginNanos + warmup.toNanos();
    talkers.forEach(it ->
        it.talk((double) rate / threads, beginNanos, timedNanos, timedNanos + duration.toNanos()));
    Thread.sleep(warmup);
    List<Duration> cpuBefore = all.stream().map(SocketsCommand::cpuOf).toList();
    Thread.sleep(duration.dividedBy(2));
    victim.flatMap(it -> ProcessHandle.of(it.pid())).ifPresent(ProcessHandle::destroyForcibly);
    Thread.sleep(duration.dividedBy(2));
    for (int i = 0; i < all.size() && victim.isEmpty(); i++) {
      double cores =
          (double) cpuOf(all.get(i)).minus(cpuBefore.get(i)).toNanos() / duration.toNanos();
      System.out.printf(Locale.ROOT, "%s used %.2f cores%n", all.get(i).name(), cores);
    }
    return report(talkers.stream().map(it -> it.finish(PATIENCE)).toList());
  }

  private int report(List<Talkers.Result> results) {
    var micros = new Histogram(3);
    results.forEach(it -> micros.add(it.micros()));
    var worstMillis = new TreeMap<Long, Long>();
    results.forEach(it ->
        it.worstMicrosBySecond()
            .forEach((second, worst) -> worstMillis.merge(second, worst / 1000, Math::max)));
    System.out.println("The longest wait of each second, in ms: " + worstMillis.values());
    long late = results.stream().mapToLong(Talkers.Result::late).sum();
    System.out.printf(
        Locale.ROOT,
        "The generator sent %.2f%% over 3 ms late.%n",
        100.0 * late / micros.getTotalCount());
    long wrong = results.stream().mapToLong(Talkers.Result::wrong).sum();
    long unanswered = results.stream().mapToLong(Talkers.Result::unanswered).sum();
    long closed = results.stream().mapToLong(Talkers.Result::closed).sum();
    System.out.printf(
        Locale.ROOT,
        "%,d sockets, %,.0f echoes a second, %d%% writes: p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms,"
            + " max %.2f ms%n%d wrong, %d unanswered, %d sockets closed%n",
        sockets,
        micros.getTotalCount() * 1e9 / duration.toNanos(),
        writePercent,
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3,
        wrong,
        unanswered,
        closed);
    return wrong > 0 ? 1 : unanswered + closed > 0 ? 3 : 0;
  }

  private static Node ownerAmong(List<Node> nodes) throws IOException, InterruptedException {
    String place =
        Web.text(
                Objects.requireNonNull(nodes.getFirst().admin()), "/objects/echo/" + Talkers.OBJECT)
            .orElseThrow(() -> new IOException("no node says who owns the object"));
    String owner = new JsonMapper().readTree(place).path("owner").asString();
    return nodes.stream().filter(it -> it.name().equals(owner)).findFirst().orElseThrow();
  }

  private static Duration cpuOf(Node node) {
    return ProcessHandle.of(node.pid())
        .flatMap(it -> it.info().totalCpuDuration())
        .orElse(Duration.ZERO);
  }
}
