package dev.holdfast.bench.report;

import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.wire.Fatal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Writes a run's files, and prints its figures, ending in one line that sums it up. */
public final class Report {
  private static final String ROW = "  %-28s %9s %9s %9s %9s%n";
  private static final int SLICES_SHOWN = 40;

  private final JsonNode run;
  private final StringBuilder text = new StringBuilder();

  private Report(JsonNode run) {
    this.run = run;
  }

  /** Returns the exit code. */
  public static int publish(JsonNode run, Path folder) throws IOException {
    Files.createDirectories(folder);
    var json = JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(run);
    Files.writeString(folder.resolve("result.json"), json + "\n");
    var report = new Report(run);
    Files.writeString(folder.resolve("chart.svg"), Chart.draw(run));
    System.out.print(report.details());
    System.out.println(
        "\nFigures and chart: "
            + folder.resolve("result.json")
            + ", "
            + folder.resolve("chart.svg"));
    System.out.println(report.summary());
    if (run.path("wrong").asLong() > 0) return 1;
    return run.path("unanswered").asLong() + run.path("unaudited").asLong() > 0
        ? Fatal.EXIT_CODE
        : 0;
  }

  /** Writes every wrong answer to wrong.txt, each on a line that begins with its kind. */
  public static void keepWrongs(Findings findings, Path folder) throws IOException {
    Files.createDirectories(folder);
    Files.write(
        folder.resolve("wrong.txt"),
        findings.wrongs().stream().map(it -> it.toString().replace('\n', ' ')).toList());
  }

  private String details() {
    var measured = run.path("measured");
    text.append('\n').append(ROW.formatted("milliseconds", "p50", "p99", "p99.9", "max"));
    for (var label : labels()) {
      var traffic = measured.path(label);
      row(label + ": wait", traffic.path("waitMs"));
      if (traffic.at("/retries/afterNoAnswer").asLong(0) > 0) {
        row(label + ": on one connection", traffic.path("waitOnOneConnectionMs"));
      }
      row(label + ": refusals", traffic.path("refusalMs"));
      row(label + ": hold to charge", traffic.path("holdToChargeMs"));
      row(label + ": hold to watcher", traffic.path("holdToWatcherMs"));
      row(label + ": hold to verdict", traffic.path("holdToVerdictMs"));
      row(label + ": missing ticket's age", traffic.path("ticketLagMs"));
      row(label + ": joiner's first map", traffic.path("firstMapMs"));
      row(label + ": until first sent", traffic.path("untilSentMs"));
      row(label + ": generator's lag", traffic.path("ownLagMs"));
    }
    row("gate wait, at most", measured.path("gateWaitMs"));
    text.append('\n');
    for (var label : labels()) line(label, describeTraffic(measured.path(label)));
    if (measured.has("writesPerSync"))
      line("writes per sync", Text.number(measured.path("writesPerSync")));
    for (var server : measured.path("servers").properties().stream().limit(20).toList()) {
      var figures = server.getValue();
      var shards =
          figures.has("replicas")
              ? ", " + figures.path("replicas") + " shards, " + figures.path("owned") + " owned"
              : "";
      line(
          server.getKey(),
          Text.number(figures.path("cores"))
              + " cores, "
              + Text.whole(figures.path("peakMb"))
              + " MB"
              + shards);
    }
    line("this worker's load", Text.number(measured.path("loadCores")) + " cores");
    line(
        "processor", run.path("processor").asString() + ", " + run.path("machineCores") + " cores");
    for (var count : run.path("counts").properties()) {
      if (count.getValue().asLong() != 0) line(count.getKey(), Text.whole(count.getValue()));
    }
    if (run.has("opening")) describeOpening("sale", run.path("opening"));
    if (run.has("tour")) describeOpening("tour", run.path("tour"));
    run.path("events").forEach(this::describeEvent);
    for (var example : run.path("wrongExamples"))
      text.append("WRONG: ").append(example.asString()).append('\n');
    for (var kind : run.path("wrongByKind").properties()) {
      line("wrong: " + kind.getKey(), Text.whole(kind.getValue()));
    }
    if (run.has("comeback")) text.append("\nThe comeback\n");
    for (var verdict : run.path("comeback")) {
      text.append(
          "  %-8s %s: %s%n"
              .formatted(
                  verdict.path("outcome").asString(),
                  verdict.path("goal").asString(),
                  verdict.path("figures").asString()));
    }
    return text.toString();
  }

  private static String describeTraffic(JsonNode traffic) {
    var retries = traffic.path("retries");
    return "%s answered/s, %s granted/s, %s refused/s; retried %s 429s, %s 503s, %s with no answer"
        .formatted(
            Text.whole(traffic.path("answeredPerSecond")),
            Text.whole(traffic.path("grantedPerSecond")),
            Text.whole(traffic.path("refusedPerSecond")),
            Text.whole(retries.path("after429")),
            Text.whole(retries.path("after503")),
            Text.whole(retries.path("afterNoAnswer")));
  }

  private void describeOpening(String of, JsonNode opening) {
    var after = opening.path("fullRateAfterSeconds");
    text.append('\n');
    line("the " + of + "'s full rate", after.isMissingNode() ? "never" : "after " + after + " s");
    describePeriods(opening);
  }

  private void describeEvent(JsonNode event) {
    text.append(
        "%n  %s (%s) at %s s: at full strength %s s later%n"
            .formatted(
                event.path("event").asString(),
                event.path("nodes").asString(),
                Text.number(event.path("atSecond")),
                Text.number(event.path("fullStrengthAfterSeconds"))));
    if (event.has("refusals")) {
      line("longest stall", event.path("longestStallMs") + " ms");
      line(
          "p99 within 10 ms again",
          calmAfter(event.path("calmAfterSeconds"))
              + "; at the other nodes, "
              + calmAfter(event.path("calmAtOtherNodesAfterSeconds")));
      line(
          "refusals",
          Text.whole(event.path("refusals"))
              + " 429s, "
              + Text.whole(event.path("unavailable"))
              + " 503s; "
              + Text.whole(event.path("failedAtOtherNodes"))
              + " attempts failed at the other nodes");
      line(
          "slowest there, each 100 ms",
          event
              .path("slowestAtOtherNodesMs")
              .valueStream()
              .limit(SLICES_SHOWN)
              .map(JsonNode::asString)
              .collect(Collectors.joining(" ")));
    }
    for (var kind : List.of("replicas", "owned")) {
      var held =
          event
              .path("shares")
              .valueStream()
              .mapToInt(share -> share.path(kind).asInt())
              .summaryStatistics();
      if (held.getCount() > 0)
        line(
            kind + " a node, then",
            String.format(
                Locale.ROOT,
                "%d to %d, mean %.1f",
                held.getMin(),
                held.getMax(),
                held.getAverage()));
    }
    describePeriods(event);
  }

  private void describePeriods(JsonNode event) {
    text.append(ROW.formatted("milliseconds", "p99", "max", "stall", "gate p99"));
    for (var label : labels()) {
      for (var name : List.of("before", "during", "after")) {
        var period = event.path(name);
        var traffic = period.path(label);
        if (traffic.path("duePerSecond").asDouble(1) == 0) continue;
        text.append(
            ROW.formatted(
                label + ": " + name,
                Text.number(traffic.at("/waitMs/p99")),
                Text.number(traffic.at("/waitMs/max")),
                Text.number(traffic.path("longestStallMs")),
                Text.number(period.at("/gateWaitMs/p99"))));
      }
    }
  }

  private static String calmAfter(JsonNode seconds) {
    return seconds.isMissingNode() ? "never" : "after " + Text.number(seconds) + " s";
  }

  private String summary() {
    var measured = run.path("measured");
    var main = measured.path(labels().getFirst());
    var parts = new ArrayList<String>();
    parts.add(
        "%s: %s answered/s, %s granted/s"
            .formatted(
                run.path("workload").asString(),
                Math.round(main.path("answeredPerSecond").asDouble()),
                Math.round(main.path("grantedPerSecond").asDouble())));
    add(parts, "p50", main.at("/waitMs/p50"), " ms");
    add(parts, "p99", main.at("/waitMs/p99"), " ms");
    add(parts, "p99.9", main.at("/waitMs/p999"), " ms");
    add(parts, "max", main.at("/waitMs/max"), " ms");
    add(parts, "worst second", main.at("/worstSecond/p99Ms"), " ms");
    parts.add("stall " + main.path("longestStallMs").asInt() + " ms");
    if (main.has("refusalMs")) add(parts, "refused", main.path("refusedPerSecond"), "/s");
    for (var label : labels().subList(1, labels().size())) {
      add(parts, label, measured.path(label).at("/waitMs/p99"), " ms");
    }
    add(parts, "gate", measured.at("/gateWaitMs/p99"), " ms");
    add(parts, "charge", main.at("/holdToChargeMs/p99"), " ms");
    add(parts, "watcher", main.at("/holdToWatcherMs/p99"), " ms");
    add(parts, "own lag", main.at("/ownLagMs/p99"), " ms");
    if (measuredItself(main)) parts.add("THE GENERATOR LAGGED");
    add(parts, "servers", measured.path("serverCores"), " cores");
    add(parts, "hot thread", measured.at("/hotThreads/grantMicros"), " us a grant");
    add(parts, "core probe", measured.at("/hotThreads/probeMicros"), " us");
    add(parts, "steal", measured.path("stealSeconds"), " s");
    parts.add(run.path("processor").asString());
    run.path("remarks").forEach(remark -> parts.add(remark.asString()));
    parts.add(verdict(run));
    return String.join(", ", parts);
  }

  /** Whether the generator's own lag is too large a part of the wait that it reports. */
  static boolean measuredItself(JsonNode traffic) {
    double lag = traffic.at("/ownLagMs/p99").asDouble(0);
    return lag > 1 && lag > traffic.at("/waitMs/p99").asDouble(0) / 5;
  }

  static String verdict(JsonNode run) {
    var failures =
        Stream.of("wrong", "unanswered", "unaudited")
            .filter(kind -> run.path(kind).asLong() > 0)
            .map(kind -> Text.whole(run.path(kind)) + " " + kind.toUpperCase(Locale.ROOT))
            .toList();
    return failures.isEmpty() ? "every answer right" : String.join(" and ", failures);
  }

  private static void add(List<String> parts, String name, JsonNode value, String unit) {
    // No commas within a number here, so that a script can pick it out.
    if (!value.isMissingNode()) parts.add(name + " " + Text.number(value).replace(",", "") + unit);
  }

  private List<String> labels() {
    return Arrays.stream(Traffic.values())
        .map(Traffic::label)
        .filter(run.path("measured")::has)
        .toList();
  }

  private void row(String name, JsonNode times) {
    if (times.isEmpty()) return;
    text.append(
        ROW.formatted(
            name,
            Text.number(times.path("p50")),
            Text.number(times.path("p99")),
            Text.number(times.path("p999")),
            Text.number(times.path("max"))));
  }

  private void line(String name, String figures) {
    text.append("  %-28s %s%n".formatted(name, figures));
  }
}
