package dev.holdfast.bench.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The few numbers of a Prometheus page that the report needs, each summed over its labels. */
record Metrics(Map<String, Double> totals, Map<Double, Double> gateWaitsUpTo) {
  static final Metrics ZERO = new Metrics(Map.of(), Map.of());

  static final String CPU_SECONDS = "process_cpu_seconds_total";
  static final String RESIDENT_BYTES = "process_resident_memory_bytes";
  static final String SYNCS = "holdfast_log_syncs_total";
  static final String LOG_ENTRIES = "holdfast_log_entries_total";
  static final String REPLICAS = "holdfast_replicas";
  static final String OWNED_SHARDS = "holdfast_owned_shards";
  static final String PENDING_CALLS = "holdfast_pending_calls";
  static final String HOT_CPU_SECONDS = "holdfast_hot_cpu_seconds_total";
  static final String HOT_TURNS = "holdfast_hot_turns_total";
  static final String PROBE_SECONDS = "holdfast_core_probe_seconds_total";
  static final String PROBES = "holdfast_core_probes_total";

  private static final String GATE_WAIT = "holdfast_gate_wait_seconds_bucket";
  private static final List<String> TOTALS =
      List.of(
          CPU_SECONDS,
          RESIDENT_BYTES,
          SYNCS,
          LOG_ENTRIES,
          REPLICAS,
          OWNED_SHARDS,
          PENDING_CALLS,
          HOT_CPU_SECONDS,
          HOT_TURNS,
          PROBE_SECONDS,
          PROBES);
  private static final Pattern SAMPLE =
      Pattern.compile("^(\\w+)(\\{.*\\})? (\\S+)", Pattern.MULTILINE);
  private static final Pattern BOUND = Pattern.compile("\\ble=\"([^\"]+)\"");

  static Metrics parse(String page) {
    var metrics = new Metrics(new HashMap<>(), new HashMap<>());
    for (var sample = SAMPLE.matcher(page); sample.find(); ) {
      var bound = BOUND.matcher(String.valueOf(sample.group(2)));
      if (sample.group(1).equals(GATE_WAIT) && bound.find()) {
        metrics.gateWaitsUpTo.merge(number(bound.group(1)), number(sample.group(3)), Double::sum);
      } else if (TOTALS.contains(sample.group(1))) {
        metrics.totals.merge(sample.group(1), number(sample.group(3)), Double::sum);
      }
    }
    return metrics;
  }

  double get(String name) {
    return totals.getOrDefault(name, 0.0);
  }

  /** Whether the counters have begun again since then, as they do when a node restarts. */
  boolean restartedSince(Metrics earlier) {
    return get(CPU_SECONDS) < earlier.get(CPU_SECONDS)
        || get(SYNCS) < earlier.get(SYNCS)
        || earlier.gateWaitsUpTo.entrySet().stream()
            .anyMatch(
                bucket -> gateWaitsUpTo.getOrDefault(bucket.getKey(), 0.0) < bucket.getValue());
  }

  private static double number(String text) {
    return Double.parseDouble(text.replace("Inf", "Infinity"));
  }
}
