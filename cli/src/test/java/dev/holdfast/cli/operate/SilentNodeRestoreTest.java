package dev.holdfast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.Imports;
import dev.holdfast.server.backup.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;

/** n2 owns every shard, and falls silent at its first chunk. n1 then takes them over. */
@ResourceLock(Resources.SYSTEM_OUT)
@Timeout(300)
class SilentNodeRestoreTest {
  private static final int SHARDS = 100;

  @TempDir Path folder;
  private final AtomicLong nanos = new AtomicLong();
  private final AtomicInteger chunksForTheSilent = new AtomicInteger();
  private final Set<Integer> open = ConcurrentHashMap.newKeySet();
  private final List<Roll.Entry> nodes = new ArrayList<>();

  @Test
  void aSilentNodeIsNotWaitedForOnceForEachOfItsShards() throws Exception {
    try (var n1 = new FakeAdminPort(this::answerAtN1);
        var n2 = new FakeAdminPort(this::answerAtN2)) {
      nodes.add(new Roll.Entry("n1", n1.address().getHostString(), n1.address().getPort()));
      nodes.add(new Roll.Entry("n2", n2.address().getHostString(), n2.address().getPort()));

      assertThat(new Restore(n1.admin(), backup(), new Report(), nanos::get).run()).isTrue();
    }

    assertThat(chunksForTheSilent).hasValueBetween(1, Restore.AT_ONCE_MAX);
  }

  private BackupFolder backup() throws IOException, InterruptedException {
    var backup = new BackupFolder(folder);
    backup.create();
    var shards = new ArrayList<Manifest.Shard>();
    for (int shard = 0; shard < SHARDS; shard++) {
      shards.add(backup.write(shard, 1, new ArrayDeque<>(List.of(new byte[1]))::poll));
    }
    backup.finish(new Manifest(Manifest.FORMAT, "backup", "old", "", "", "", shards));
    return backup;
  }

  private Optional<?> answerAtN1(String path) {
    boolean isAlone = chunksForTheSilent.get() > 0;
    if (path.contains("/open/")) {
      open.add(Integer.valueOf(path.split("/")[4]));
    }
    return switch (path) {
      case "/nodes" -> Optional.of(new Roll("new", SHARDS, nodes));
      case "/cluster" -> Optional.of(health());
      case "/restore" -> standing(isAlone);
      default -> Optional.of("done");
    };
  }

  private Optional<?> answerAtN2(String path) {
    if (path.contains("/after/")) {
      chunksForTheSilent.incrementAndGet();
      nanos.addAndGet(TimeUnit.SECONDS.toNanos(15));
    }
    return chunksForTheSilent.get() > 0 ? Optional.empty() : standing(true);
  }

  private ClusterHealth health() {
    List<ClusterHealth.Node> all =
        nodes.stream()
            .map(it ->
                new ClusterHealth.Node(it.name(), true, true, "default", "m", "active", 1, 1, 0))
            .toList();
    return new ClusterHealth(all, true, SHARDS, 0, 0, List.of(), List.of(), List.of());
  }

  private Optional<?> standing(boolean isOwner) {
    List<Integer> none = List.of();
    List<Integer> sealed =
        IntStream.range(0, SHARDS).boxed().filter(it -> isOwner && !open.contains(it)).toList();
    return Optional.of(
        new Imports.Standing(
            "new",
            "backup",
            Manifest.FORMAT,
            sealed,
            List.copyOf(open),
            none,
            none,
            0L,
            null,
            null));
  }
}
