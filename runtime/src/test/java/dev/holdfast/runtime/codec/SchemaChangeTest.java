package dev.holdfast.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Retired;
import dev.holdfast.api.StoredAs;
import dev.holdfast.replication.wire.Decoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One version of a type reads, and writes back, what another has stored. */
class SchemaChangeTest {
  private enum Colour {
    RED,
    GREEN
  }

  private enum MoreColours {
    BLUE,
    GREEN,
    RED
  }

  @Retired("BLUE")
  private enum FewerColours {
    RED,
    GREEN
  }

  private record Item(String sku, int count) {}

  private record NotedItem(MoreColours colour, String sku, String note, int count) {}

  private record Cart(Item first, List<Item> items, Map<String, Item> saved, Optional<Item> gift) {}

  private record NotedCart(
      Optional<NotedItem> gift,
      Map<String, NotedItem> saved,
      List<NotedItem> items,
      NotedItem first,
      List<NotedCart> earlier) {}

  private record Items(List<Item> items) {}

  private record NotedItems(List<NotedItem> items) {}

  private record Stock(Map<Item, Long> counts) {}

  private record NotedStock(Map<NotedItem, Long> counts) {}

  private record Renamed(String sku, int quantity) {}

  private record DeclaredRenamed(String sku, @StoredAs("count") int quantity) {}

  @Retired("count")
  private record Replaced(String sku, int weight) {}

  private record Boxed(String sku, Integer count) {}

  private record Widened(String sku, long count) {}

  @Test
  void constantsMayBeReorderedAndAdded() {
    assertThat(read(stored(Colour.RED), MoreColours.class)).isEqualTo(MoreColours.RED);
    assertThat(read(stored(MoreColours.RED), Colour.class)).isEqualTo(Colour.RED);
    assertThatThrownBy(() -> read(stored(MoreColours.BLUE), Colour.class))
        .hasMessageContaining("constant BLUE");
  }

  @Test
  void aConstantMayBeLostOnlyIfItIsRetired() {
    assertThat(conflicts(MoreColours.class, Colour.class))
        .singleElement()
        .asString()
        .contains("lost the constant BLUE");
    assertThat(conflicts(MoreColours.class, FewerColours.class)).isEmpty();
  }

  @Test
  void aComponentKeepsItsTypeExactly() {
    assertThatThrownBy(() -> read(stored(new Item("a", 0)), Boxed.class))
        .hasMessageContaining("Boxed.count is stored as int, and cannot be read as Integer");
    assertThatThrownBy(() -> read(stored(new Item("a", 1)), Widened.class))
        .hasMessageContaining("Widened.count is stored as int, and cannot be read as long");
  }

  @Test
  void whatMayBeARenameIsReadOnlyIfTheAuthorSaysWhatItIs() {
    byte[] item = stored(new Item("a", 7));

    assertThatThrownBy(() -> read(item, Renamed.class))
        .hasMessageContaining("has lost [count] and gained [quantity]");
    assertThat(read(item, DeclaredRenamed.class)).isEqualTo(new DeclaredRenamed("a", 7));
    assertThat(read(item, Replaced.class)).isEqualTo(new Replaced("a", 0));
  }

  @Test
  void twoVersionsThatEachLackAComponentKeepEachOthers() {
    byte[] value = stored(new Item("a", 7));

    value = rewrite(value, Replaced.class, it -> new Replaced("b", it.weight + 1));
    value = rewrite(value, Item.class, it -> new Item("c", it.count + 1));
    value = rewrite(value, Replaced.class, it -> new Replaced("d", it.weight + 1));

    assertThat(read(value, Item.class)).isEqualTo(new Item("d", 8));
    assertThat(read(value, Replaced.class)).isEqualTo(new Replaced("d", 2));
  }

  @Test
  void rebuiltRecordsKeepWhatIsUnknownAtEveryDepth() {
    var earlier = List.of(notedCart(9, List.of()));
    byte[] value = stored(notedCart(1, earlier));

    value =
        rewrite(
            value,
            Cart.class,
            cart ->
                new Cart(
                    oneMore(cart.first),
                    cart.items.stream().map(SchemaChangeTest::oneMore).toList(),
                    Map.of("key", oneMore(cart.saved.get("key"))),
                    cart.gift.map(SchemaChangeTest::oneMore)));

    assertThat(read(value, NotedCart.class)).isEqualTo(notedCart(2, earlier));
  }

  @Test
  void aRecordThatIsPassedOnTakesAlongWhatIsUnknown() {
    Item received = read(stored(noted("a", 1)), Item.class);

    assertThat(read(stored(new Items(List.of(received))), NotedItems.class).items)
        .containsExactly(noted("a", 1));
  }

  @Test
  void aListMaySlideAndBeSorted() {
    assertThat(
            afterEditing(
                List.of(noted("a", 1), noted("b", 2), noted("c", 3)),
                items -> {
                  items.removeFirst();
                  Collections.reverse(items);
                  items.add(new Item("d", 4));
                }))
        .containsExactly(noted("c", 3), noted("b", 2), plain("d", 4));
  }

  @Test
  void ofElementsThatLookAlikeEachKeepsItsOwn() {
    var twin = new NotedItem(null, "a", "twin", 1);

    assertThat(afterEditing(List.of(noted("a", 1), twin), List::removeFirst)).containsExactly(twin);
    assertThatThrownBy(() ->
            afterEditing(
                List.of(noted("a", 1), twin),
                items -> {
                  items.clear();
                  items.add(new Item("a", 1));
                }))
        .isInstanceOf(SchemaConflictException.class);
  }

  @Test
  void anElementThatWasBothChangedAndMovedIsNotGuessedAt() {
    assertThatThrownBy(() ->
            afterEditing(
                List.of(noted("a", 1), noted("b", 5)),
                items -> items.add(oneMore(items.removeFirst()))))
        .hasMessageContaining("the elements of Items.items have components");
  }

  @Test
  void randomEditsOfAListKeepEachElementsOwnComponentsOrAreRefused() {
    var random = new Random(1);
    int accepted = 0;
    for (int round = 0; round < 2_000; round++) {
      List<NotedItem> before =
          IntStream.range(0, random.nextInt(6)).mapToObj(i -> noted("s" + i, 100 * i)).toList();
      try {
        for (NotedItem item : afterEditing(before, items -> editAtRandom(items, random))) {
          boolean isNew = item.sku.startsWith("new");
          assertThat(item)
              .isEqualTo(isNew ? plain(item.sku, item.count) : noted(item.sku, item.count));
        }
        accepted++;
      } catch (SchemaConflictException _) {
        // Nothing was written.
      }
    }
    assertThat(accepted).isGreaterThan(1_400);
  }

  @Test
  void keysKeepWhatIsUnknownAndAreNeverMerged() {
    byte[] one = stored(new NotedStock(Map.of(noted("a", 1), 1L)));
    byte[] two = stored(new NotedStock(Map.of(noted("a", 1), 1L, plain("a", 1), 2L)));

    one = rewrite(one, Stock.class, _ -> new Stock(Map.of(new Item("a", 1), 5L)));

    assertThat(read(one, NotedStock.class).counts).isEqualTo(Map.of(noted("a", 1), 5L));
    assertThatThrownBy(() -> read(two, Stock.class)).hasMessageContaining("two keys");
  }

  private static void editAtRandom(List<Item> items, Random random) {
    for (int edits = random.nextInt(4); edits > 0; edits--) {
      int at = random.nextInt(items.size() + 1);
      if (at == items.size()) {
        items.add(random.nextInt(at + 1), new Item("new" + edits, -10 * edits));
      } else {
        switch (random.nextInt(4)) {
          case 0 -> items.remove(at);
          case 1 -> items.set(at, oneMore(items.get(at)));
          case 2 -> items.set(at, new Item(items.get(at).sku, items.get(at).count));
          default -> Collections.shuffle(items, random);
        }
      }
    }
  }

  private static List<NotedItem> afterEditing(List<NotedItem> before, Consumer<List<Item>> edit) {
    byte[] after =
        rewrite(
            stored(new NotedItems(before)),
            Items.class,
            old -> {
              var items = new ArrayList<>(old.items);
              edit.accept(items);
              return new Items(items);
            });
    return read(after, NotedItems.class).items;
  }

  private static NotedCart notedCart(int count, List<NotedCart> earlier) {
    return new NotedCart(
        Optional.of(noted("gift", count)),
        Map.of("key", noted("saved", count)),
        List.of(noted("a", count), noted("b", count)),
        noted("first", count),
        earlier);
  }

  private static NotedItem noted(String sku, int count) {
    return new NotedItem(MoreColours.BLUE, sku, "note of " + sku, count);
  }

  private static NotedItem plain(String sku, int count) {
    return new NotedItem(null, sku, null, count);
  }

  private static Item oneMore(Item item) {
    return new Item(item.sku, item.count + 1);
  }

  private static List<String> conflicts(Class<?> earlier, Class<?> later) {
    return Codec.of(later).schema().conflictsFollowing(Codec.of(earlier).schema(), "value");
  }

  private static <V> byte[] rewrite(byte[] stored, Class<V> type, UnaryOperator<V> change) {
    var in = new Decoder(stored);
    V value = Codec.of(type).decode(Schema.read(in), in, true);
    return Codec.of(type).encode(change.apply(value), Header.INLINE, stored);
  }

  private static <V> V read(byte[] stored, Class<V> type) {
    return Codec.of(type).decode(stored);
  }

  @SuppressWarnings("unchecked")
  private static <V> byte[] stored(V value) {
    return Codec.of((Class<V>) value.getClass()).encode(value);
  }
}
