package dev.holdfast.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Samples the servers each second: local processes through the kernel, all else by /metrics. */
public final class Monitor {

  private static final Pattern RESIDENT = Pattern.compile("VmRSS:\\s+(\\d+) kB");

  /** Nodes are asked in turn, as Prometheus does. On one machine, all at once would fill it. */
  private static final Duration ROUND = Duration.ofMillis(240);

  private final Target target;
  private final List<Long> loadPids;
  private final List<Usage> seconds;
  private final Map<Long, Double> cpuSecondsByPid = new HashMap<>();
  private final Map<String, Metrics> metricsByNode = new ConcurrentHashMap<>();
  private final Set<String> beingAsked = ConcurrentHashMap.newKeySet();

  private double stealSeconds;

  public Monitor(Target target, List<Long> loadPids, int totalSeconds) {
    this.target = target;
    this.loadPids = loadPids;
    this.seconds = Stream.generate(Usage::new).limit(totalSeconds).toList();
  }

  /** One for each second of the run, warm-up included. */
  public List<Usage> seconds() {
    return seconds;
  }

  /** Sets aside all that the servers have done so far. */
  public void begin() throws InterruptedException {
    for (var asking : sample(new Usage())) asking.join();
  }

  /** Files all since the last sample under this second. Does not wait for a slow node. */
  public void sample(int second) {
    sample(seconds.get(second));
  }

  private List<Thread> sample(Usage usage) {
    var asking = new ArrayList<Thread>();
    double stealBefore = stealSeconds;
    stealSeconds = Machine.stealSeconds();
    usage.addSteal(stealSeconds - stealBefore);
    for (long pid : loadPids) usage.addLoad(newCpuSeconds(pid));
    target
        .otherPids()
        .forEach((name, pid) -> usage.addProcess(name, newCpuSeconds(pid), residentBytes(pid)));
    var nodes = target.nodes();
    for (var node : nodes) {
      if (node.pid() != 0)
        usage.addProcess(node.name(), newCpuSeconds(node.pid()), residentBytes(node.pid()));
      var delay = ROUND.multipliedBy(asking.size()).dividedBy(nodes.size());
      if (beingAsked.add(node.name()))
        asking.add(Thread.ofVirtual().start(() -> ask(node, delay, usage)));
    }
    return asking;
  }

  private void ask(Node node, Duration delay, Usage usage) {
    try {
      Thread.sleep(delay);
      node.ask("/metrics").map(Metrics::parse).ifPresent(now -> add(node, now, usage));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      beingAsked.remove(node.name());
    }
  }

  private void add(Node node, Metrics now, Usage usage) {
    var last = metricsByNode.put(node.name(), now);
    var before = last == null || now.restartedSince(last) ? Metrics.ZERO : last;
    now.gateWaitsUpTo()
        .forEach((bound, count) ->
            usage.addGateWaits(bound, count - before.gateWaitsUpTo().getOrDefault(bound, 0.0)));
    usage.addLog(
        now.get(Metrics.SYNCS) - before.get(Metrics.SYNCS),
        now.get(Metrics.LOG_ENTRIES) - before.get(Metrics.LOG_ENTRIES));
    usage.addHot(
        new Usage.Hot(
            now.get(Metrics.HOT_CPU_SECONDS) - before.get(Metrics.HOT_CPU_SECONDS),
            now.get(Metrics.HOT_TURNS) - before.get(Metrics.HOT_TURNS),
            now.get(Metrics.PROBE_SECONDS) - before.get(Metrics.PROBE_SECONDS),
            now.get(Metrics.PROBES) - before.get(Metrics.PROBES)));
    usage.setPendingCalls(node.name(), now.get(Metrics.PENDING_CALLS));
    usage.setShare(
        node.name(),
        new Usage.Share((int) now.get(Metrics.REPLICAS), (int) now.get(Metrics.OWNED_SHARDS)));
    if (node.pid() == 0) {
      double cpuSeconds = now.get(Metrics.CPU_SECONDS) - before.get(Metrics.CPU_SECONDS);
      usage.addProcess(node.name(), cpuSeconds, (long) now.get(Metrics.RESIDENT_BYTES));
    }
  }

  private double newCpuSeconds(long pid) {
    var total = ProcessHandle.of(pid).flatMap(process -> process.info().totalCpuDuration());
    if (total.isEmpty()) return 0;
    double now = total.get().toNanos() / 1e9;
    var before = cpuSecondsByPid.put(pid, now);
    return before == null ? now : now - before;
  }

  /** 0 for a process that has gone, and on systems other than Linux. */
  private static long residentBytes(long pid) {
    try {
      var resident =
          RESIDENT.matcher(Files.readString(Path.of("/proc", Long.toString(pid), "status")));
      return resident.find() ? Long.parseLong(resident.group(1)) * 1024 : 0;
    } catch (IOException e) {
      return 0;
    }
  }
}
