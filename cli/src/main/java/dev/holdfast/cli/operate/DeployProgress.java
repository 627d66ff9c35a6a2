package dev.holdfast.cli.operate;

import static java.util.stream.Collectors.joining;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Run;
import dev.holdfast.coordinator.Deployment.Trial;
import dev.holdfast.coordinator.DeploymentRecord.Survey;
import dev.holdfast.coordinator.JarReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells an operator how a deploy goes, until every running node is where it ended. */
final class DeployProgress {
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration QUIET_MAX = Duration.ofSeconds(15);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int NAMES_MAX = 10;

  private final AdminPort admin;
  private final Report report;
  private final Set<String> said = new HashSet<>();
  private final List<String> risks = new ArrayList<>();
  private long movedAtNanos = System.nanoTime();

  private record Outcome(boolean done, String detail, List<String> rollbackRisks) {}

  DeployProgress(AdminPort admin, Report report) {
    this.admin = admin;
    this.report = report;
  }

  static String warningOf(List<String> rollbackRisks) {
    return rollbackRisks.isEmpty()
        ? ""
        : "After a rollback, an object waits for this jar and gets 503 if:\n  "
            + String.join("\n  ", rollbackRisks);
  }

  /**
   * Returns whether it ended as was asked.
   *
   * @param id the deploy's, or 0 if the order began none
   */
  boolean follow(Survey first, long id) throws IOException, InterruptedException {
    Survey now = first;
    while (true) {
      Trial trial = now.deployment().trial();
      if (trial == null || trial.id() != id) {
        break;
      }
      warn(now, trial);
      say(stageOf(trial, now.nodes().size()));
      now = next(now, now.nodes().stream().filter(it -> !it.hasKeptUpWith(trial)).toList());
    }
    while (now.deployment().trial() == null
        && !(lagging(now).isEmpty() && now.starting().isEmpty())) {
      now = next(now, lagging(now));
    }
    Deployment end = now.deployment();
    Deployment.Stop stop = end.stop();
    if (stop != null && (id == 0 || stop.id() == id)) {
      return end(
          id == 0,
          "The deploy of %s stopped: %s\n%s"
              .formatted(stop.jar().label(), stop.why(), whoRuns(now)));
    }
    Deployment.Settled settled = end.settled();
    if (settled != null && (id == 0 || settled.id() == id)) {
      List<String> remarks = now.remarks();
      return end(remarks.isEmpty(), (whoRuns(now) + "\n" + String.join("\n", remarks)).strip());
    }
    return end(false, "Another deploy has followed this one. See holdfast status.");
  }

  private boolean end(boolean done, String detail) {
    report.result(new Outcome(done, detail, risks), detail);
    return done;
  }

  /** The nodes that have yet to run the deployed jar, or to say why they cannot. */
  private static List<JarReport> lagging(Survey now) {
    Deployment.Settled settled = now.deployment().settled();
    long id = settled == null ? 0 : settled.id();
    return now.nodes().stream().filter(it -> it.deploy() != id).toList();
  }

  private Survey next(Survey last, List<JarReport> awaited)
      throws IOException, InterruptedException {
    Thread.sleep(PAUSE);
    var names = new ArrayList<>(awaited.stream().map(it -> it.self().node()).toList());
    names.addAll(last.starting());
    String waiting = "Waiting for " + namesOf(names) + ".";
    Survey now = last;
    try {
      now = admin.get("/deployment", Survey.class);
    } catch (IOException failure) {
      waiting = String.valueOf(failure.getMessage());
    }
    long quietNanos = System.nanoTime() - movedAtNanos;
    if (!now.equals(last)) {
      movedAtNanos = System.nanoTime();
    } else if (quietNanos > PATIENCE.toNanos()) {
      throw new IOException(
          "the deploy has not moved for two minutes, and goes on without this command. " + waiting);
    } else if (quietNanos > QUIET_MAX.toNanos()) {
      say(waiting);
    }
    return now;
  }

  private void warn(Survey now, Trial trial) {
    if (risks.isEmpty() && !trial.isRollback()) {
      now.nodes().stream()
          .filter(it -> it.deploy() == trial.id())
          .flatMap(it -> it.rollbackRisks().stream())
          .distinct()
          .forEach(risks::add);
      if (!risks.isEmpty()) {
        say(warningOf(risks));
      }
    }
  }

  private static String stageOf(Trial trial, int nodes) {
    String first = namesOf(trial.first().stream().map(Run::node).toList());
    return switch (trial.stage()) {
      case CHECK -> "Checking %s on %s.".formatted(trial.jar().label(), first);
      case WARM -> "Warming %s on %d nodes.".formatted(trial.jar().label(), nodes);
      case FIRST -> "Trying it on %s.".formatted(first);
      case ALL -> "Switching all nodes over.";
    };
  }

  private static String whoRuns(Survey now) {
    List<Jar> jars = now.nodes().stream().map(JarReport::runs).distinct().toList();
    if (jars.stream().map(Jar::digest).distinct().count() == 1) {
      return "All %d running nodes have %s.".formatted(now.nodes().size(), jars.getFirst().label());
    }
    return jars.stream()
        .map(jar ->
            "%s runs on %s."
                .formatted(
                    jar.label(),
                    namesOf(
                        now.nodes().stream()
                            .filter(it -> it.runs().equals(jar))
                            .map(it -> it.self().node())
                            .toList())))
        .collect(joining("\n"));
  }

  private static String namesOf(List<String> nodes) {
    String shown = nodes.stream().limit(NAMES_MAX).collect(joining(", "));
    return nodes.size() > NAMES_MAX
        ? "%s and %d more".formatted(shown, nodes.size() - NAMES_MAX)
        : shown;
  }

  private void say(String line) {
    if (said.add(line)) {
      report.progress(line);
    }
  }
}
