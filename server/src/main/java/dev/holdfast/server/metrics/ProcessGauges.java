package dev.holdfast.server.metrics;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.File;

/**
 * Prometheus's usual metrics of a process. Its library counts open files by listing them, which
 * takes 16 ms on a node with a crowd. Since 6.2, Linux gives the count as the folder's size.
 */
final class ProcessGauges {
  private static final String OPEN_FILES = "process_open_fds";
  private static final File DESCRIPTORS = new File("/proc/self/fd");

  private ProcessGauges() {}

  static void addTo(PrometheusRegistry registry) {
    ProcessMetrics.builder()
        .register(
            new PrometheusRegistry() {
              @Override
              public void register(Collector usual) {
                boolean hasCheaper =
                    OPEN_FILES.equals(usual.collect().getMetadata().getName())
                        && DESCRIPTORS.length() > 0;
                registry.register(hasCheaper ? openFiles() : usual);
              }
            });
  }

  private static Collector openFiles() {
    return GaugeWithCallback.builder()
        .name(OPEN_FILES)
        .help("Number of open file descriptors.")
        .callback(sink -> sink.call((double) DESCRIPTORS.length()))
        .build();
  }
}
