package dev.holdfast.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Application;
import dev.holdfast.api.Calls;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Question;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sender;
import dev.holdfast.api.StoredAs;
import dev.holdfast.api.Timers;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class UpgradingTest {
  record Order(String item, long cents) {}

  record NewOrder(long fee, @StoredAs("cents") long price, String item) {}

  record RenamedOrder(String item, long price) {}

  private final List<String> handled = new ArrayList<>();

  @RegisterExtension
  final TestCluster cluster = TestCluster.of(shops(Order.class, it -> new Order(it.item, 8)));

  @Test
  void workThatIsUnderWayIsFinishedByTheNextJar() {
    cluster.service("provider").goDown();
    cluster.post("/shops/a", new Order("vase", 7));
    cluster.advance(Duration.ofSeconds(1));
    handled.clear();

    cluster.upgradeTo(shops(NewOrder.class, it -> it));
    cluster.service("provider").answer(_ -> new Order("paid", 9));
    cluster.advance(Duration.ofHours(2));

    assertThat(handled)
        .containsExactly(
            "call " + new NewOrder(0, 7, "vase") + new NewOrder(0, 9, "paid"),
            "timer " + new NewOrder(0, 7, "vase"),
            "answer " + new NewOrder(0, 7, "vase") + new NewOrder(0, 7, "vase"));
  }

  @Test
  void aRollbackKeepsWhatTheNewerJarStored() {
    Application newer = shops(NewOrder.class, it -> it);
    cluster.upgradeTo(newer);
    cluster.service("provider").goDown();
    cluster.post("/shops/a", new NewOrder(3, 7, "vase"));

    cluster.upgradeTo(shops(Order.class, it -> new Order(it.item, 8)));
    assertThat(cluster.get("/shops/a").status()).isEqualTo(503);
    cluster.service("provider").answer(_ -> "{\"fee\":0,\"cents\":9,\"item\":\"paid\"}");
    cluster.advance(Duration.ofMinutes(5));
    assertThat(handled).isEmpty();
    cluster.upgradeTo(newer);
    cluster.advance(Duration.ofMinutes(1));

    assertThat(cluster.get("/shops/a").as(NewOrder.class)).isEqualTo(new NewOrder(3, 7, "vase"));
    assertThat(handled)
        .containsExactly("call " + new NewOrder(3, 7, "vase") + new NewOrder(0, 9, "paid"));
  }

  @Test
  void aKeptReplyIsRepeatedAsTheEarlierJarWroteIt() {
    cluster.service("provider").goDown();
    cluster.setHeader("Idempotency-Key", "once");
    Answer first = cluster.post("/shops/a", new Order("vase", 7));

    cluster.upgradeTo(shops(NewOrder.class, it -> it));

    assertThat(first.body()).isEqualTo("{\"item\":\"vase\",\"cents\":7}");
    assertThat(cluster.post("/shops/a", new Order("vase", 7))).isEqualTo(first);
  }

  @Test
  void anUnsafeUpgradeFailsTheTest() {
    assertThatThrownBy(() -> cluster.upgradeTo(shops(RenamedOrder.class, it -> it)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("In the cell shop/order, value has lost [cents] and gained [price]");
  }

  @Test
  void anApplicationIsCheckedAgainstAnEarlierJarWhoseClassesHaveTheSameNames(@TempDir Path folder)
      throws IOException {
    var next = TestCluster.of(new Wallets());

    next.assertCanFollow(earlierWallets(folder.resolve("safe"), "long cents"));
    Path unsafe = earlierWallets(folder.resolve("unsafe"), "int cents");

    assertThatThrownBy(() -> next.assertCanFollow(unsafe))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("wallet/money, value.cents is stored as int");
  }

  @Test
  void aClassThatTheEarlierJarLacksIsNotTakenFromTheNewCode(@TempDir Path folder)
      throws IOException {
    Path thin = earlierWallets(folder, "int cents");
    try (FileSystem contents = FileSystems.newFileSystem(thin)) {
      Files.delete(contents.getPath("dev/holdfast/testkit/Wallets$Money.class"));
    }

    assertThatThrownBy(() -> TestCluster.of(new Wallets()).assertCanFollow(thin))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("In the earlier jar");
  }

  @Test
  void aTypeWhoseConstructorThrowsDoesNotPassForChecked(@TempDir Path folder) throws IOException {
    Path earlier = earlierWallets(folder, "long cents");
    var next = TestCluster.of(app -> app.type("wallet", self -> UUID.fromString(self.id())));

    assertThatThrownBy(() -> next.assertCanFollow(earlier))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("constructors of [wallet] threw");
  }

  private static Path earlierWallets(Path folder, String components) throws IOException {
    Path classes = Files.createDirectories(folder.resolve("classes"));
    Files.writeString(
        Files.createDirectories(classes.resolve("META-INF/services"))
            .resolve(Application.class.getName()),
        Wallets.class.getName());
    Path source =
        Files.writeString(
            folder.resolve("Wallets.java"),
            """
            package dev.holdfast.testkit;
            public final class Wallets implements dev.holdfast.api.Application {
              public record Money(%s) {}
              public void define(dev.holdfast.api.Definition app) {
                app.type("wallet", self -> self.cell("money", Money.class));
              }
            }
            """
                .formatted(components));
    Path jar = folder.resolve("wallets.jar");
    runTool("javac", "-proc:none", "-d", classes.toString(), source.toString());
    runTool("jar", "-cf", jar.toString(), "-C", classes.toString(), ".");
    return jar;
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  private <V> Application shops(Class<V> type, UnaryOperator<V> change) {
    return app -> {
      app.destination(Destination.at("provider", URI.create("http://provider")));
      app.type("shop", self -> new Shop<>(self, type))
          .post("/shops/{id}", type, Shop::place)
          .put("/shops/{id}", (shop, _) -> shop.edit(change))
          .get("/shops/{id}", (shop, _) -> Reply.ok(shop.order.get().orElseThrow()));
    };
  }

  private final class Shop<V> {
    final Cell<V> order;
    final Timers timers;
    final Calls<V> calls;
    final Sender<V> echoes;

    Shop(Context self, Class<V> type) {
      var echo = new Question<>("shop", "echo", type, type);
      order = self.cell("order", type);
      self.on(echo, asked -> asked);
      echoes = self.asker("echoed", echo, (q, a) -> handled.add("answer " + q + a));
      calls = self.calls("pay", "provider", type, type, (q, a) -> handled.add("call " + q + a));
      timers = self.timers("remind", _ -> remind());
    }

    Reply place(V placed) {
      order.set(placed);
      calls.post("/", placed);
      timers.set("hour", Duration.ofHours(1));
      return Reply.created(placed);
    }

    Reply edit(UnaryOperator<V> change) {
      order.set(change.apply(order.get().orElseThrow()));
      return Reply.noContent();
    }

    private void remind() {
      handled.add("timer " + order.get().orElseThrow());
      echoes.send("b", order.get().orElseThrow());
    }
  }
}
