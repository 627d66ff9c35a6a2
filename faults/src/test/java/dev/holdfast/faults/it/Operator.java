package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Runs the operator's commands, as real processes, against one node's admin port. */
record Operator(Node informant) {
  private static final int SHORT = 3;

  record Outcome(int exit, String output) {}

  Outcome run(String... arguments) {
    var command = new ArrayList<>(List.of(arguments));
    command.add("--admin=" + informant.admin().address().getAuthority());
    return run(command, () -> informant.askAdmin("/cluster").toString());
  }

  /** Runs a command that goes through no node. {@code state} explains one that does not end. */
  static Outcome run(List<String> arguments, Supplier<String> state) {
    var command = new ArrayList<>(List.of(Cluster.checkout().resolve("holdfast").toString()));
    command.addAll(arguments);
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      if (!Time.await(Site.LIMIT, () -> !process.isAlive())) {
        process.destroyForcibly();
        throw new AssertionError(command + " did not end: " + state.get());
      }
      return new Outcome(process.exitValue(), process.inputReader().readAllAsString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs a command that must end with this exit code, and returns what it printed. */
  String expect(int exit, String... arguments) {
    Outcome outcome = run(arguments);
    assertThat(outcome.exit()).as(outcome.output()).isEqualTo(exit);
    return outcome.output();
  }

  /**
   * Returns what {@code status} prints once it exits with 0. The balancer may begin a move at any
   * time, so those are waited for. Any other trouble fails at once.
   */
  String cleanStatus() {
    long deadline = Time.after(Site.LIMIT);
    Outcome outcome = run("status");
    while (outcome.exit() == SHORT && Time.now() < deadline) {
      assertThat(health().path("troubles").valueStream().map(it -> Json.text(it, "condition")))
          .as(outcome.output())
          .isSubsetOf("moving", "catching_up", "changing_owner");
      outcome = run("status");
    }
    assertThat(outcome.exit()).as(outcome.output()).isZero();
    return outcome.output();
  }

  /** Repeats a command that is refused for as long as the coordinator remembers a dead node. */
  String insist(String... arguments) {
    long deadline = Time.after(Site.LIMIT);
    Outcome outcome = run(arguments);
    while (outcome.output().contains("try again shortly") && Time.now() < deadline) {
      Time.sleep(Duration.ofSeconds(1));
      outcome = run(arguments);
    }
    assertThat(outcome.exit()).as(outcome.output()).isZero();
    return outcome.output();
  }

  /** Waits until every shard that is shut is so for this reason, and some are. */
  void awaitShut(String condition) {
    await(
        "shards are shut as " + condition,
        () ->
            health()
                .path("troubles")
                .valueStream()
                .filter(trouble -> trouble.required("shut").booleanValue())
                .map(trouble -> Json.text(trouble, "condition"))
                .distinct()
                .toList()
                .equals(List.of(condition)));
  }

  void awaitFullStrength() {
    await("every shard is at full strength", informant::seesFullStrength);
  }

  int replicasOn(Node node) {
    return health()
        .path("nodes")
        .valueStream()
        .filter(it -> Json.text(it, "name").equals(node.name()))
        .mapToInt(it -> Json.integer(it, "replicas"))
        .findAny()
        .orElse(-1);
  }

  private JsonNode health() {
    return informant.askAdmin("/cluster").json();
  }
}
