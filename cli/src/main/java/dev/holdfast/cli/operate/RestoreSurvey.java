package dev.holdfast.cli.operate;

import dev.holdfast.host.thread.Together;
import dev.holdfast.json.Json;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.Imports;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;

/**
 * What the owners say of their shards, in a cluster that was made for a backup. A shard whose owner
 * did not answer, or that has none, is neither sealed nor open. See {@link Imports.Standing}.
 */
final class RestoreSurvey {
  private static final int AT_ONCE = 16;

  /** The owner of each sealed shard, in the order of shards. */
  final Map<Integer, Roll.Entry> sealed = new ConcurrentSkipListMap<>();

  /** How many chunks each sealed shard's owner has, if it says. */
  final Map<Integer, Integer> chunks = new ConcurrentSkipListMap<>();

  final Set<Integer> open = new ConcurrentSkipListSet<>();
  final Set<Integer> emptied = new ConcurrentSkipListSet<>();
  final Set<Integer> emptiedByLastLoss = new ConcurrentSkipListSet<>();

  /** The latest format that each node can read, by name, or 0 if its build does not say. */
  final Map<String, Integer> formats = new ConcurrentSkipListMap<>();

  /** By name, a count that rises while the node converts rows of an earlier format. */
  final Map<String, Long> conversionSteps = new ConcurrentSkipListMap<>();

  volatile boolean isShortOfDisk;

  private final String cluster;

  private RestoreSurvey(String cluster) {
    this.cluster = cluster;
  }

  /**
   * Asks every node that is up, and believes only those of {@code cluster}.
   *
   * @throws IOException if the admin port now belongs to another cluster
   */
  static RestoreSurvey take(AdminPort admin, String cluster, Consumer<IOException> onFailure)
      throws IOException, InterruptedException {
    var survey = new RestoreSurvey(cluster);
    Roll roll;
    try {
      roll = admin.nodesUp();
    } catch (IOException failure) {
      onFailure.accept(failure);
      return survey;
    }
    if (!roll.cluster().equals(cluster)) {
      throw new IOException(
          "cluster %s has been replaced by cluster %s since this command began. The new one was not changed."
              .formatted(cluster, roll.cluster()));
    }
    Together.each(
        roll.nodes(),
        AT_ONCE,
        node -> {
          try {
            survey.ask(admin, node);
          } catch (IOException failure) {
            onFailure.accept(failure);
          }
        });
    return survey;
  }

  private void ask(AdminPort admin, Roll.Entry node) throws IOException, InterruptedException {
    var standing = Json.read(admin.askAt(node, "GET", "/restore"), Imports.Standing.class);
    if (!standing.cluster().equals(cluster)) {
      throw new IOException(node.name() + ": a node of another cluster has its address.");
    }
    formats.put(node.name(), Objects.requireNonNullElse(standing.format(), 0));
    conversionSteps.put(node.name(), Objects.requireNonNullElse(standing.conversionSteps(), 0L));
    standing.sealed().forEach(shard -> sealed.put(shard, node));
    List<Integer> counts = Objects.requireNonNullElse(standing.chunks(), List.of());
    for (int i = 0; i < counts.size(); i++) {
      chunks.put(standing.sealed().get(i), counts.get(i));
    }
    if (Objects.requireNonNullElse(standing.shortOfDisk(), false)) {
      isShortOfDisk = true;
    }
    open.addAll(standing.open());
    emptied.addAll(standing.emptied());
    emptiedByLastLoss.addAll(standing.emptiedByLastLoss());
  }
}
