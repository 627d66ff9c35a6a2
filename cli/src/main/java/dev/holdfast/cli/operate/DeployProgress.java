package dev.holdfast.cli.operate;

import static java.util.stream.Collectors.joining;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Run;
import dev.holdfast.coordinator.Deployment.Trial;
import dev.holdfast.coordinator.DeploymentRecord.Survey;
import dev.holdfast.coordinator.JarReport;
import dev.holdfast.server.admin.Roll;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells an operator how a deploy goes, until every node that serves is where it ended. */
final class DeployProgress {
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration QUIET_MAX = Duration.ofSeconds(15);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A node that has just woken is back in touch with the coordinator within this. */
  private static final Duration REJOIN_TIME_MAX = Duration.ofSeconds(10);

  private static final int NAMES_MAX = 10;

  private final AdminPort admin;
  private final Report report;
  private final Set<String> said = new HashSet<>();
  private final List<String> risks = new ArrayList<>();
  private long movedAtNanos = System.nanoTime();
  private long answeredAtNanos = System.nanoTime();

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

  static String ofUnreported(List<String> nodes) {
    return "Up, but cut off from the coordinator, and so perhaps on another jar: %s. Mend the link, or stop each."
        .formatted(namesOf(nodes));
  }

  /** Returns whether it ended as was asked. {@code first} is the answer to the order. */
  boolean follow(Survey first) throws IOException, InterruptedException {
    Trial begun = first.deployment().trial();
    Survey now = first;
    while (true) {
      Trial trial = now.deployment().trial();
      if (begun == null || trial == null || trial.id() != begun.id()) {
        break;
      }
      warn(now, trial);
      say(stageOf(trial, now.nodes().size() - trial.first().size()));
      now = next(now, now.nodes().stream().filter(it -> !it.hasKeptUpWith(trial)).toList());
    }
    Deployment end = now.deployment();
    now = awaitRest(now);
    long deadlineNanos = System.nanoTime() + REJOIN_TIME_MAX.toNanos();
    List<String> unreported = unreported(now);
    while (!unreported.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      now = awaitRest(next(now, List.of()));
      unreported = unreported(now);
    }

    Deployment.Stop stop = end.stop();
    boolean hasStopped = stop != null && (begun == null || stop.id() == begun.id());
    if (now.deployment().trial() != null
        || now.deployment().settledId() != end.settledId()
        || (begun != null && !hasStopped && end.settledId() != begun.id())) {
      return end(false, "Another deploy has followed this one. See holdfast status.");
    }
    var lines = new ArrayList<String>();
    if (stop != null && hasStopped) {
      lines.add("The deploy of %s stopped: %s".formatted(stop.jar().label(), stop.why()));
    }
    lines.add(whoRuns(now, unreported.isEmpty()));
    if (begun != null
        && !begun.isRollback()
        && !hasStopped
        && now.nodes().stream().noneMatch(it -> it.hasProved(begun.id()))) {
      lines.add("It has had too few turns to judge. If most of its first ones fail, it goes back.");
    }
    lines.addAll(now.remarksOnNodes());
    if (!unreported.isEmpty()) {
      lines.add(ofUnreported(unreported));
    }
    boolean isAsAsked = hasStopped ? begun == null : allRunTheSettledJar(now);
    return end(
        isAsAsked && unreported.isEmpty() && now.astray().isEmpty(), String.join("\n", lines));
  }

  private boolean end(boolean done, String detail) {
    report.result(new Outcome(done, detail, risks), detail);
    return done;
  }

  private static boolean allRunTheSettledJar(Survey now) {
    Deployment.Settled settled = now.deployment().settled();
    return settled != null
        && now.nodes().stream().allMatch(it -> it.runs().isSameAs(settled.jar()));
  }

  private Survey awaitRest(Survey last) throws IOException, InterruptedException {
    Survey now = last;
    while (now.deployment().trial() == null
        && !(lagging(now).isEmpty() && now.starting().isEmpty())) {
      now = next(now, lagging(now));
    }
    return now;
  }

  /** The nodes that have yet to run their jar, or to say why they cannot. */
  private static List<JarReport> lagging(Survey now) {
    List<JarReport> astray = now.astray();
    return now.nodes().stream()
        .filter(it ->
            it.deploy() != now.deployment().settledId()
                || (astray.contains(it) && it.problem().isEmpty()))
        .toList();
  }

  /** A node that has lost the coordinator hears of no deploy, and keeps its shards. */
  private List<String> unreported(Survey now) throws IOException, InterruptedException {
    List<String> reported = now.nodes().stream().map(it -> it.self().node()).toList();
    return admin.nodesUp().nodes().stream()
        .map(Roll.Entry::name)
        .filter(it -> !reported.contains(it))
        .toList();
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
      answeredAtNanos = System.nanoTime();
    } catch (IOException failure) {
      waiting = String.valueOf(failure.getMessage());
    }
    if (!now.equals(last)) {
      movedAtNanos = System.nanoTime();
    } else if (System.nanoTime() - answeredAtNanos > PATIENCE.toNanos()) {
      throw new IOException(
          "no node has told of the deploy for two minutes, and it goes on without this command. "
              + waiting);
    } else if (System.nanoTime() - movedAtNanos > QUIET_MAX.toNanos()) {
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
    if (trial.isRollback()) {
      return "Going back to %s.".formatted(trial.jar().label());
    }
    return switch (trial.stage()) {
      case CHECK -> "Checking %s on %s.".formatted(trial.jar().label(), first);
      case WARM -> "Warming it on %s, while %d nodes fetch it.".formatted(first, nodes);
      case FIRST -> "Trying it on %s.".formatted(first);
      case ALL -> "Switching all nodes over.";
    };
  }

  private static String whoRuns(Survey now, boolean areAll) {
    List<Jar> jars = now.nodes().stream().map(JarReport::runs).distinct().toList();
    if (areAll && jars.stream().map(Jar::digest).distinct().count() == 1) {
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
