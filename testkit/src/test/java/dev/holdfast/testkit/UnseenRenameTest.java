package dev.holdfast.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Application;
import dev.holdfast.api.Context;
import dev.holdfast.api.Feed;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Reply;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A shop numbers its orders by its first counter or feed. Its constructor throws on the id of the
 * check at start, so only the object itself can notice that those numbers would be used again.
 */
class UnseenRenameTest {
  enum Numbering {
    COUNTER,
    FEED
  }

  @RegisterExtension final TestCluster cluster = TestCluster.of(shop(Numbering.COUNTER));

  @ParameterizedTest
  @EnumSource
  void aRollbackHidesNoRenameThatTheCheckAtStartCannotSee(Numbering by) {
    orderUnder(shop(by, "old", "new"), "ann");
    orderUnder(shop(by, "old"), "bob");
    orderUnder(
        app -> {
          app.retired("shop/new");
          shop(by, "old").define(app);
        },
        "bob");

    assertNothingIsOverwrittenUnder(shop(by, "new"), shop(by, "old", "new"));
  }

  @ParameterizedTest
  @EnumSource
  void aRollbackOfAnUnseenRenameOverwritesNothing(Numbering by) {
    orderUnder(shop(by, "old", "new"), "ann");
    orderUnder(shop(by, "new"), "bob");

    assertNothingIsOverwrittenUnder(shop(by, "old", "new"), shop(by, "old", "new"));
  }

  private void assertNothingIsOverwrittenUnder(Application writer, Application reader) {
    String[] before = buyersUnder(reader);
    orderUnder(writer, "eve");
    assertThat(buyersUnder(reader)).startsWith(before);
  }

  private void orderUnder(Application jar, String buyer) {
    cluster.upgradeTo(jar);
    assertThat(cluster.post("/shops/a/" + buyer, "").status()).isIn(204, 503);
  }

  private String[] buyersUnder(Application jar) {
    cluster.upgradeTo(jar);
    return cluster.get("/shops/a").as(String[].class);
  }

  private static Application shop(Numbering by, String... names) {
    return app ->
        app.type("shop", self -> new Shop(self, by, names))
            .get("/shops/{id}", (shop, _) -> shop.buyers())
            .post("/shops/{id}/{buyer}", (shop, request) -> shop.order(request.path("buyer")));
  }

  private static final class Shop {
    private final OrderedMap<Long, String> orders;
    private final List<LongSupplier> numbers;

    Shop(Context self, Numbering by, String... names) {
      if (!self.id().equals("a")) {
        throw new IllegalArgumentException("not the id of a shop");
      }
      orders = self.map("orders", Long.class, String.class);
      numbers = Stream.of(names).map(name -> numbers(self, by, name)).toList();
    }

    private static LongSupplier numbers(Context self, Numbering by, String name) {
      if (by == Numbering.COUNTER) {
        return self.counter(name)::next;
      }
      Publisher<String> feed =
          self.publisher(Feed.json(name, String.class, String.class, (v, _) -> v), Optional::empty);
      return () -> feed.publish("");
    }

    Reply order(String buyer) {
      orders.put(numbers.stream().map(LongSupplier::getAsLong).toList().getFirst(), buyer);
      return Reply.noContent();
    }

    Reply buyers() {
      return Reply.ok(orders.first(9).stream().map(it -> it.getValue()).toList());
    }
  }
}
