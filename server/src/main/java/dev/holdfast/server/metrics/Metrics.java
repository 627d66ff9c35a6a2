package dev.holdfast.server.metrics;

import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.RuntimeMetrics;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmCompilationMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;

/**
 * A node's metrics. Each part keeps its own numbers, and a scrape reads them from its own thread,
 * so a node whose loop is stuck can still be scraped.
 */
public final class Metrics implements RuntimeMetrics {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final String PREFIX = "holdfast_";

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final List<Runnable> samplers = new CopyOnWriteArrayList<>();
  private final AtomicLongArray counts = new AtomicLongArray(Count.values().length);
  private final AtomicLongArray refusals = new AtomicLongArray(Refusal.values().length);
  private final WaitHistogram gateWait =
      new WaitHistogram(
          PREFIX + "gate_wait_seconds", "From the end of a turn to the release of its outputs.");
  private final WaitHistogram queueWait =
      new WaitHistogram(
          PREFIX + "queue_wait_seconds", "From an event's arrival to the start of its turn.");
  private final List<WaitHistogram> forwardWaits =
      Stream.of(Leg.values())
          .map(leg -> leg.name().toLowerCase(Locale.ROOT))
          .map(leg ->
              new WaitHistogram(
                  PREFIX + "forward_" + leg + "_seconds",
                  "The " + leg + " leg of the requests that other nodes answered."))
          .toList();

  public Metrics() {
    this(Metrics::watchProcess);
  }

  /** For a node that the process outlives: the JVM's own metrics can never be unregistered. */
  public static Metrics withoutProcess() {
    return new Metrics(_ -> {});
  }

  /** Not the threads: their metrics look for deadlocks, which stops them all at every scrape. */
  private static void watchProcess(PrometheusRegistry registry) {
    ProcessGauges.addTo(registry);
    JvmMemoryMetrics.builder().register(registry);
    JvmBufferPoolMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    JvmCompilationMetrics.builder().register(registry);
  }

  private Metrics(Consumer<PrometheusRegistry> process) {
    process.accept(registry);
    registry.register(gateWait);
    registry.register(queueWait);
    forwardWaits.forEach(registry::register);
    CounterWithCallback.builder()
        .name(PREFIX + "refusals_total")
        .help("The overloaded requests, by the reason that their answers gave.")
        .labelNames("reason")
        .callback(sink ->
            Stream.of(Refusal.values())
                .forEach(it -> sink.call((double) refusals.get(it.ordinal()), it.label())))
        .register(registry);
    for (Count count : Count.values()) {
      String name = count.name().toLowerCase(Locale.ROOT);
      String help = "The runtime's count of " + name.replace('_', ' ') + ".";
      counter(name, help, () -> counts.get(count.ordinal()));
    }
  }

  /** Adds {@code holdfast_<name>_total}. Any thread must be able to read the value. */
  public void counter(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name(PREFIX + name + "_total")
        .help(help)
        .callback(sink -> sink.call(value.getAsDouble()))
        .register(registry);
  }

  /** Adds {@code holdfast_<name>}. Any thread must be able to read the value. */
  public void gauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(sink -> sink.call(value.getAsDouble()))
        .register(registry);
  }

  /** Has {@code sampler} run before each scrape, for numbers that are too dear to keep current. */
  public void beforeEachScrape(Runnable sampler) {
    samplers.add(sampler);
  }

  /** The sum of some of the runtime's counts, so far. */
  public long total(Count... what) {
    return Stream.of(what).mapToLong(count -> counts.get(count.ordinal())).sum();
  }

  /** The waits at output gates, so far. */
  public Waits gateWaits() {
    return new Waits(Arrays.stream(gateWait.counts()).boxed().toList());
  }

  /** Everything, in Prometheus's text format. */
  public byte[] scrape() {
    samplers.forEach(Runnable::run);
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return text.toByteArray();
  }

  @Override
  public void count(Count what) {
    count(what, 1);
  }

  @Override
  public void count(Count what, int times) {
    counts.setOpaque(what.ordinal(), counts.getPlain(what.ordinal()) + times);
  }

  @Override
  public void refused(Refusal reason) {
    counts.incrementAndGet(Count.OVERLOADED_REQUESTS.ordinal());
    refusals.incrementAndGet(reason.ordinal());
  }

  @Override
  public void gateWait(long nanos) {
    gateWait.record(nanos);
  }

  @Override
  public void forwardWait(Leg leg, long nanos) {
    forwardWaits.get(leg.ordinal()).record(nanos);
  }

  @Override
  public void queueWait(long nanos) {
    queueWait.record(nanos);
  }
}
