package dev.holdfast.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Retired;
import dev.holdfast.api.StoredAs;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** One version of a type reads what another has stored, if it knows all of it. */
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
      NotedItem first) {}

  @Retired({"colour", "note"})
  private record BareItem(String sku, int count) {}

  private record BareStock(Map<BareItem, Long> counts) {}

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
  void aComponentThatIsUnknownIsFoundWhereverItIs() {
    NotedItem plain = plain("a");
    NotedItem noted = noted("a");
    var item = new Item("a", 1);

    assertThat(read(stored(cart(plain, plain, plain, plain)), Cart.class))
        .isEqualTo(new Cart(item, List.of(item, item), Map.of("key", item), Optional.of(item)));
    for (NotedCart cart :
        List.of(
            cart(noted, plain, plain, plain),
            cart(plain, noted, plain, plain),
            cart(plain, plain, noted, plain),
            cart(plain, plain, plain, noted))) {
      assertThatThrownBy(() -> read(stored(cart), Cart.class))
          .isInstanceOf(SchemaConflictException.class)
          .hasMessageContaining("Item holds the component note");
    }
    assertThatThrownBy(() -> read(stored(new NotedStock(Map.of(noted, 1L))), Stock.class))
        .isInstanceOf(SchemaConflictException.class);
  }

  @Test
  void aValueOfAJarThatHasRetiredAComponentIsNotReadAsIfThatWereZero() {
    assertThatThrownBy(() -> read(stored(new Replaced("a", 0)), Item.class))
        .isInstanceOf(SchemaConflictException.class)
        .hasMessageContaining("has retired count");
  }

  @Test
  void aComponentMayBeLostOnlyIfItIsRetired() {
    assertThat(conflicts(NotedItem.class, Item.class))
        .singleElement()
        .asString()
        .contains("has lost [colour, note]", "@Retired");
    assertThat(conflicts(NotedItem.class, BareItem.class)).isEmpty();
  }

  @Test
  void evenAMapsKeyMustKeepItsNamesRetired() {
    record PlainItem(String sku, int count) {}
    record PlainStock(Map<PlainItem, Long> counts) {}

    assertThat(conflicts(BareStock.class, PlainStock.class))
        .singleElement()
        .asString()
        .contains("from its @Retired");
  }

  @Test
  void aRetiredNameNeverReturns() {
    assertThat(conflicts(BareItem.class, NotedItem.class))
        .singleElement()
        .asString()
        .contains("[colour, note], which an earlier jar has retired");
  }

  @Test
  void aMapsKeyKeepsItsComponents() {
    record Both(Item alone, Stock stock) {}
    record NotedBoth(NotedItem alone, NotedStock stock) {}

    assertThat(conflicts(NotedStock.class, BareStock.class))
        .singleElement()
        .asString()
        .contains("key");
    assertThat(conflicts(Both.class, NotedBoth.class)).singleElement().asString().contains("key");
  }

  private static NotedCart cart(
      NotedItem first, NotedItem listed, NotedItem saved, NotedItem gift) {
    return new NotedCart(
        Optional.of(gift), Map.of("key", saved), List.of(plain("a"), listed), first);
  }

  private static NotedItem noted(String sku) {
    return new NotedItem(null, sku, "note of " + sku, 1);
  }

  private static NotedItem plain(String sku) {
    return new NotedItem(null, sku, null, 1);
  }

  private static List<String> conflicts(Class<?> earlier, Class<?> later) {
    return Codec.of(later).schema().conflictsFollowing(Codec.of(earlier).schema(), "value");
  }

  private static <V> V read(byte[] stored, Class<V> type) {
    return Codec.of(type).decode(stored);
  }

  @SuppressWarnings("unchecked")
  private static <V> byte[] stored(V value) {
    return Codec.of((Class<V>) value.getClass()).encode(value);
  }
}
