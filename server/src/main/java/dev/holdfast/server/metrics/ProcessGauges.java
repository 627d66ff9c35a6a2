package dev.holdfast.server.metrics;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/**
 * Prometheus's usual metrics of a process. Its library counts open files by listing them, which is
 * slow.
 */
final class ProcessGauges {
  private static final String OPEN_FILES = "process_open_fds";

  private ProcessGauges() {}

  static void addTo(PrometheusRegistry registry) {
    ProcessMetrics.builder()
        .register(
            new PrometheusRegistry() {
              @Override
              public void register(Collector usual) {
                boolean hasCheaper =
                    OPEN_FILES.equals(usual.collect().getMetadata().getName())
                        && Descriptors.open() > 0;
                registry.register(hasCheaper ? openFiles() : usual);
              }
            });
  }

  private static Collector openFiles() {
    return GaugeWithCallback.builder()
        .name(OPEN_FILES)
        .help("Number of open file descriptors.")
        .callback(sink -> sink.call(Descriptors.open()))
        .build();
  }
}
