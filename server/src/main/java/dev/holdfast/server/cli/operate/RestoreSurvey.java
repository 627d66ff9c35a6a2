package dev.holdfast.server.cli.operate;

import dev.holdfast.runtime.app.Json;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.Imports;
import java.io.IOException;
import java.util.Map;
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

  final Set<Integer> open = new ConcurrentSkipListSet<>();
  final Set<Integer> emptied = new ConcurrentSkipListSet<>();
  final Set<Integer> emptiedByLastLoss = new ConcurrentSkipListSet<>();

  private RestoreSurvey() {}

  static RestoreSurvey take(AdminPort admin, Consumer<IOException> onFailure)
      throws InterruptedException {
    var survey = new RestoreSurvey();
    try {
      Together.each(
          admin.nodesUp().nodes(),
          AT_ONCE,
          node -> {
            try {
              survey.ask(admin, node);
            } catch (IOException failure) {
              onFailure.accept(failure);
            }
          });
    } catch (IOException failure) {
      onFailure.accept(failure);
    }
    return survey;
  }

  private void ask(AdminPort admin, Roll.Entry node) throws IOException, InterruptedException {
    var standing = Json.read(admin.askAt(node, "GET", "/restore"), Imports.Standing.class);
    standing.sealed().forEach(shard -> sealed.put(shard, node));
    open.addAll(standing.open());
    emptied.addAll(standing.emptied());
    emptiedByLastLoss.addAll(standing.emptiedByLastLoss());
  }
}
