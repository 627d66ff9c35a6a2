package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Reply;
import java.nio.file.Files;
import java.nio.file.Path;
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

    try (var cluster = new TestCluster(folder.resolve("b"), Unsafe.class, "--restore", backup)) {
      assertThat(cluster.command("restore", backup)).contains(RENAME);
    }

    try (var cluster = new TestCluster(folder.resolve("c"), Safe.class, "--restore", backup)) {
      assertThat(cluster.command("restore", backup)).isEmpty();
      assertThat(cluster.call("GET", "/purses/p").body())
          .isEqualTo("{\"limit\":5000,\"currency\":null,\"balance\":100}");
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
