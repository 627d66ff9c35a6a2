package dev.holdfast.cli.operate;

import dev.holdfast.json.Json;
import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.Losses;
import dev.holdfast.server.admin.Orders;
import dev.holdfast.server.backup.Imports;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "accept-loss",
    description = {
      "Reopen the shards that have lost a majority of their copies, or any in a rebuild of the"
          + " coordinator, from the best copy left, or empty if there is none (rule D4).",
      "Writes that clients were told are saved may be gone. No other shard is touched."
    },
    footer = {
      "",
      "It refuses a node that shows any sign of life. After a rebuild it waits for every"
          + " node that has joined and is not barred.",
      "In a restored cluster, a copy from before the end of the restore counts as none."
          + " status and inspect go on naming the affected shards for good."
    })
public final class AcceptLossCommand implements Callable<Integer> {
  private static final String CONFIRMATION = "--confirmed-writes-may-be-lost";
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A limit of the fault model, of which the operator must know before confirming. */
  private static final String REVIVED_MESSAGES =
      """
      If the best copy is an old disk that was put back, it may revive writes that the shard had
      given up. Their messages are parked if they are out of order (see holdfast parked). Those
      from before format 7 may never be handled (docs/fault-model.md).\
      """;

  @Parameters(paramLabel = "NODE", description = "Missing nodes, to be declared lost first.")
  List<String> names = List.of();

  @Mixin AdminPort admin;

  /**
   * Lets the command bar the absent nodes; there is no gain to measure. It is off because only a
   * person can know that they are gone for good. Turn it on once you have made sure of that. See
   * journal/operators-commands.md.
   */
  @Option(
      names = DeclareLostCommand.CONFIRMATION,
      description = "Confirms that those nodes can never run again.")
  boolean switchedOff;

  /**
   * Reopens shards that would stay shut for ever; there is no gain to measure. It is off because
   * saved writes may be given up. Turn it on after reading what the command says without it, when
   * no disk can be brought back. See journal/operators-commands.md.
   */
  @Option(names = CONFIRMATION, description = "Confirms the loss. Without it, nothing is changed.")
  boolean accepted;

  @Mixin Report report;

  /**
   * The last three lists are parts of {@code shards}. The rest go on from the best copy left.
   *
   * @param sealed those that still wait for the backup that the cluster was made for
   * @param unknown those of such a cluster that have not reopened in time to tell
   */
  private record Outcome(
      List<String> barred,
      List<Integer> shards,
      List<Integer> empty,
      List<Integer> sealed,
      List<Integer> unknown) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!accepted) {
      showShut();
      report.progress(REVIVED_MESSAGES);
      throw new IllegalArgumentException(
          "writes that clients were told are saved may be gone. If no missing disk can be brought"
              + " back, say so with "
              + CONFIRMATION);
    }
    DeclareLostCommand.declare(admin, names, switchedOff, report);
    while (admin.health().nodes().stream().anyMatch(this::isYetToBeBarred)) {
      Thread.sleep(POLL);
    }
    var standing = admin.get("/restore", Imports.Standing.class);
    boolean restored = !standing.backup().isEmpty();
    Losses before = admin.get("/losses", Losses.class);
    Orders.Accepted loss = acceptLoss(before);
    if (loss.shards().isEmpty()) {
      showShut();
    }
    Outcome outcome =
        restored && !loss.shards().isEmpty()
            ? awaitOutcome(standing.cluster(), loss.shards())
            : new Outcome(names, loss.shards(), loss.empty(), List.of(), List.of());
    report.result(outcome, loss.shards().isEmpty() ? describeNone(before) : describe(outcome));
    return 0;
  }

  /** A node may carry the order out and fail to say so, so the records have the last word. */
  private Orders.Accepted acceptLoss(Losses before) throws IOException, InterruptedException {
    var reply = new Orders.Accepted(List.of(), List.of());
    try {
      byte[] body = admin.ask("POST", "/accept-loss", Orders.WRITES_MAY_BE_LOST);
      reply = Json.read(body, Orders.Accepted.class);
      return admin.get("/losses", Losses.class).since(before, reply);
    } catch (IOException e) {
      if (reply.shards().isEmpty()) {
        throw new IOException(
            e.getMessage() + "\nholdfast status lists any loss that was accepted all the same", e);
      }
      return reply;
    }
  }

  private static String describeNone(Losses earlier) {
    List<Integer> shards = earlier.accepted().stream().map(Losses.Loss::shard).toList();
    return shards.isEmpty()
        ? "No shard is shut for lost copies, so no loss was accepted."
        : "No shard is shut for lost copies now. A loss was accepted earlier for %s\nSee %s"
            .formatted(StatusText.shards(shards), StatusText.AFTER_A_LOSS);
  }

  /**
   * A copy from before the end of a shard's restore is of no use, however long its log. Only the
   * shard's next owner finds out whether the best copy is such a one.
   */
  private Outcome awaitOutcome(String cluster, List<Integer> shards)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    while (true) {
      var survey = RestoreSurvey.take(admin, cluster, _ -> {});
      List<Integer> unknown =
          shards.stream()
              .filter(it -> !survey.open.contains(it) && !survey.sealed.containsKey(it))
              .toList();
      if (unknown.isEmpty() || System.nanoTime() - began > TIMEOUT.toNanos()) {
        return new Outcome(
            names,
            shards,
            shards.stream().filter(survey.emptiedByLastLoss::contains).toList(),
            shards.stream().filter(survey.sealed::containsKey).toList(),
            unknown);
      }
      Thread.sleep(POLL);
    }
  }

  private static String describe(Outcome loss) {
    return """
    The loss is accepted for %s
    %s

    Nothing records which writes are gone. For the objects in those shards:
      - Messages and questions that they had handled may be undone, and never sent again.
      - Others may have handled messages, and services calls, that they no longer know of.
      - Timers, calls' answers and clients' repeated requests may take effect a second time.
    %s
    Whatever is sent from now on arrives once and in order. To reconcile the rest, see
    %s\
    """
        .formatted(
            StatusText.shards(loss.shards()),
            describeFates(loss),
            REVIVED_MESSAGES,
            StatusText.AFTER_A_LOSS);
  }

  private static String describeFates(Outcome loss) {
    var lines = new ArrayList<String>();
    if (!loss.empty.isEmpty()) {
      lines.add("No usable copy is left of " + StatusText.shards(loss.empty));
      lines.add("Those start empty.");
    }
    if (!loss.sealed.isEmpty()) {
      lines.add("The backup is still to be loaded into " + StatusText.shards(loss.sealed));
      lines.add("Those stay sealed until holdfast restore has run.");
    }
    if (!loss.unknown.isEmpty()) {
      lines.add("No owner has yet reopened " + StatusText.shards(loss.unknown));
      lines.add("Any whose best copy is older than its restore will have no data.");
    }
    if (loss.empty.size() + loss.sealed.size() + loss.unknown.size() < loss.shards.size()) {
      lines.add((lines.isEmpty() ? "Each" : "Each other") + " goes on from the best copy left.");
    }
    return String.join("\n", lines);
  }

  private boolean isYetToBeBarred(ClusterHealth.Node node) {
    return names.contains(node.name()) && !node.state().equals("barred");
  }

  private void showShut() throws IOException, InterruptedException {
    admin.health().troubles().stream()
        .filter(ClusterHealth.Trouble::shut)
        .forEach(trouble -> report.progress(StatusText.of(trouble)));
  }
}
