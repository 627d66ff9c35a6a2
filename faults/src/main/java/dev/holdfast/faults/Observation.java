package dev.holdfast.faults;

import dev.holdfast.faults.history.Event.Fault;
import dev.holdfast.faults.history.Event.Recovery;
import dev.holdfast.faults.history.History;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.http.Provider;
import dev.holdfast.faults.http.Trust;
import dev.holdfast.faults.load.Door;
import dev.holdfast.faults.load.Workload;
import dev.holdfast.faults.report.Report;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** A recorded run against somebody else's cluster, whose faults come from outside. */
record Observation(
    List<URI> nodes, Trust trust, URI providerAddress, Workload.Size size, Duration length) {
  private static final Duration PROBE_GAP = Duration.ofMillis(100);

  Report run(History history, PrintWriter out) {
    List<Door> doors = nodes.stream().map(url -> new Door(url.getAuthority(), url, trust)).toList();
    List<String> names = doors.stream().map(Door::name).toList();
    try (var recorder = new Recorder(history);
        var provider = new Provider(providerAddress);
        var workload = new Workload(size, doors, provider, recorder)) {
      out.printf("The load is on. The hot show is %s%n", workload.aimAtHottest().name());
      long start = Time.now();
      for (long end = Time.after(length); Time.now() < end; Time.sleep(PROBE_GAP)) {
        probe(workload, names, recorder);
      }
      workload.finish();
      recorder.note(new Fault(start, Time.now(), Fault.UNKNOWN, String.join(",", names), ""));
    }
    return Report.of(history);
  }

  /** The faults are unknown, so each outage of the hot show is timed from when it was noticed. */
  private static void probe(Workload workload, List<String> nodes, Recorder recorder) {
    long start = Time.now();
    if (!workload.isServed(workload.aimAtHottest(), nodes)) {
      boolean back =
          Time.await(
              Workload.RECOVERY_LIMIT, () -> workload.isServed(workload.aimAtHottest(), nodes));
      recorder.note(new Recovery(start, Time.now(), back ? "" : "no node serves the hot show"));
    }
  }
}
