package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Reply;
import dev.holdfast.coordinator.Rebuilding;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.host.security.Security;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster remembers what its jars have stored, and refuses one that would misread it. */
class UpgradeIT {
  private static final String RENAME = "purse/money, value has lost [balance] and gained [cents]";

  private @TempDir Path folder;

  private record Money(long balance, long limit) {}

  private record Reordered(long limit, String currency, long balance) {}

  private record Renamed(long cents, long limit) {}

  public static final class First implements Application {
    @Override
    public void define(Definition app) {
      definePurses(app, Money.class, new Money(100, 5_000));
    }
  }

  public static final class Safe implements Application {
    @Override
    public void define(Definition app) {
      definePurses(app, Reordered.class, new Reordered(0, "", 0));
    }
  }

  public static final class Unsafe implements Application {
    @Override
    public void define(Definition app) {
      definePurses(app, Renamed.class, new Renamed(0, 0));
    }
  }

  public static final class WithNote implements Application {
    @Override
    public void define(Definition app) {
      defineNotes(app, "note");
    }
  }

  public static final class WithRenamedNote implements Application {
    @Override
    public void define(Definition app) {
      defineNotes(app, "memo");
    }
  }

  public static final class WithoutCarts implements Application {
    @Override
    public void define(Definition app) {
      defineNotes(app, "note");
      app.retired("cart");
    }
  }

  @Test
  void aDropReachesTheOwnerOfARetiredTypeAndFailsIfNoSuchEventIsParked() throws Exception {
    try (var cluster = new TestCluster(folder, WithoutCarts.class, "--shards=4")) {
      // Until the shard has an owner, the answer is 503.
      TestCluster.await(() -> {
        String complaint = cluster.command("parked", "--drop=cart/c1", "--event=timer a/b");
        assertThat(complaint).startsWith("1 ").doesNotContain("no such type");
        return complaint.contains("no such event of cart/c1");
      });

      // Each byte of the longest name may be listed as an escape.
      String longest = "timer a/" + "\\u0001".repeat(1024);
      assertThat(cluster.command("parked", "--drop=cart/c1", "--event=" + longest))
          .contains("no such event of cart/c1");
      assertThat(cluster.admin(0, "POST", "/parked/carts/c1/drop", "timer a/b").body())
          .contains("no such type");
    }
  }

  @Test
  void checkAppJudgesAJarAsANodeWouldAndRecordsNothing() throws Exception {
    String jar = folder.resolve("app").toString();
    try (var cluster = new TestCluster(folder, First.class, "--shards=4")) {
      String history = cluster.admin(0, "GET", "/schemas", "").body();

      cluster.install(Safe.class);
      assertThat(cluster.output("check-app", jar)).contains("would be admitted");
      cluster.install(Unsafe.class);
      assertThat(cluster.output(1, "check-app", jar)).contains("would be refused", RENAME);

      assertThat(cluster.admin(0, "GET", "/schemas", "").body()).isEqualTo(history);
    }
  }

  @Test
  void aJarIsRememberedAlthoughTheOnlyNodeThatRanItIsDown() throws Exception {
    String backup = folder.resolve("backup").toString();
    try (var cluster = new TestCluster(folder.resolve("a"), First.class, "--shards=4")) {
      Path copy = folder.resolve("a/data0/schemas");
      long before = Files.size(copy);
      cluster.restartLast(WithNote.class);
      TestCluster.await(() -> Files.size(copy) > before);
      cluster.nodes.getLast().close();
      assertThat(cluster.command("backup", backup)).isEmpty();

      assertThatThrownBy(() ->
              new TestCluster(folder.resolve("b"), WithRenamedNote.class, "--restore", backup)
                  .close())
          .hasMessageContainingAll("note", "memo");

      // The renaming jar may follow the one that the other nodes run, but not the backup's.
      try (var mixed = new TestCluster(folder.resolve("c"), First.class, "--restore", backup)) {
        assertThatThrownBy(() -> mixed.restartLast(WithRenamedNote.class))
            .hasMessageContainingAll("note", "memo");
      }

      // With that node's disk gone too, only the other nodes can tell a rebuilt coordinator.
      cluster.stopNodes();
      Folders.deleteTree(folder.resolve("a/data2"));
      cluster.loseCoordinator();
      cluster.install(WithRenamedNote.class);
      List<Future<NodeServer>> starts = cluster.startNodes();
      Rebuilding.run(
          cluster.coordinator(),
          Security.OFF,
          Set.of(),
          Set.of(),
          Set.of(),
          Duration.ofSeconds(100));
      assertThat(starts)
          .allSatisfy(
              start -> assertThatThrownBy(start::get).hasMessageContainingAll("note", "memo"));
    }
  }

  @Test
  void aNewJarDoesNothingUntilAnotherDiskRemembersIt() throws Exception {
    try (var cluster = new TestCluster(folder, First.class, "--shards=4")) {
      assertThat(cluster.call("POST", "/purses/p").statusCode()).isEqualTo(204);
      var copies = List.of(folder.resolve("data0/schemas"), folder.resolve("data1/schemas"));
      for (Path copy : copies) {
        // A folder in its place keeps the copy from being saved.
        Files.delete(copy);
        Files.createDirectory(copy);
      }

      cluster.restartLast(Safe.class);
      assertThat(cluster.callLast("GET", "/purses/p").statusCode()).isEqualTo(503);

      for (Path copy : copies) {
        Files.delete(copy);
      }
      TestCluster.await(() -> cluster.callLast("GET", "/purses/p").statusCode() == 200);
      assertThat(copies).anyMatch(Files::isRegularFile);
    }
  }

  @Test
  void anUnsafeJarIsRefusedWhateverHasBeenLostOrRestored() throws Exception {
    String backup = folder.resolve("backup").toString();
    try (var cluster = new TestCluster(folder.resolve("a"), First.class, "--shards=4")) {
      assertThat(cluster.call("POST", "/purses/p").statusCode()).isEqualTo(204);
      assertThat(cluster.command("backup", backup)).isEmpty();

      cluster.nodes.getLast().close();
      Files.delete(folder.resolve("a/data2/schemas"));
      assertThatThrownBy(() -> cluster.restartLast(Unsafe.class)).hasMessageContaining(RENAME);

      cluster.restartLast(First.class);
      forgetAtTheCoordinator(cluster);
      assertThatThrownBy(() -> cluster.restartLast(Unsafe.class)).hasMessageContaining(RENAME);
    }

    assertThatThrownBy(
            () -> new TestCluster(folder.resolve("b"), Unsafe.class, "--restore", backup).close())
        .hasMessageContaining(RENAME);

    try (var cluster = new TestCluster(folder.resolve("c"), Safe.class, "--restore", backup)) {
      assertThat(cluster.command("restore", backup)).isEmpty();
      assertThat(cluster.call("GET", "/purses/p").body())
          .isEqualTo("{\"limit\":5000,\"currency\":null,\"balance\":100}");
    }
  }

  @Test
  void theJarOfAProcessThatWasRefusedDoesNotCountAgainstLaterOnes() throws Exception {
    try (var cluster = new TestCluster(folder, First.class, "--shards=4")) {
      cluster.nodes.getLast().close();
      Path data = folder.resolve("data2");
      Path aside = Files.move(data, folder.resolve("aside"));
      Files.createSymbolicLink(data, folder.resolve("data0"));
      assertThatThrownBy(() -> cluster.restartLast(WithNote.class)).isInstanceOf(IOException.class);
      Files.delete(data);
      Files.move(aside, data);

      cluster.restartLast(WithRenamedNote.class);
    }
  }

  private static void forgetAtTheCoordinator(TestCluster cluster) throws Exception {
    var zooKeeper = new ZooKeeper(cluster.coordinator(), 30_000, _ -> {});
    try {
      var ids = zooKeeper.getChildren("/holdfast", false);
      ids.removeIf(name -> !name.matches("[0-9a-f]{16}.*"));
      zooKeeper.delete("/holdfast/" + ids.getFirst() + "/schemas", -1);
    } finally {
      zooKeeper.close();
    }
  }

  private static void defineNotes(Definition app, String cell) {
    app.type(
        "purse", self -> List.of(self.cell("money", Money.class), self.cell(cell, String.class)));
  }

  private static <V> void definePurses(Definition app, Class<V> type, V filled) {
    app.type("purse", self -> self.cell("money", type))
        .get("/purses/{id}", (money, _) -> Reply.ok(money.get().orElseThrow()))
        .post(
            "/purses/{id}",
            (money, _) -> {
              money.set(filled);
              return Reply.noContent();
            });
  }
}
