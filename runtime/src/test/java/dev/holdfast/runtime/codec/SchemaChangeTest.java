package dev.holdfast.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Retired;
import dev.holdfast.api.StoredAs;
import dev.holdfast.replication.wire.Decoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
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

  private record Shelves(List<List<Item>> rows, Map<String, Item> named) {}

  private record NotedShelves(List<List<NotedItem>> rows, Map<String, NotedItem> named) {}

  /** Its constructor rebuilds every element, and changes those that are not in lower case. */
  private record Tidy(Item first, List<Item> items) {
    Tidy {
      first = tidy(first);
      items = items.stream().map(Tidy::tidy).toList();
    }

    static Item tidy(Item item) {
      return new Item(item.sku.toLowerCase(Locale.ROOT), item.count);
    }
  }

  private record Editable(List<Item> items) {
    Editable {
      items = new ArrayList<>(items);
    }
  }

  /** Its constructor puts one shared instance in the place of any item that has run out. */
  private record Sparing(Item first, List<Item> items) {
    static final Item NONE = new Item("none", 0);

    Sparing {
      first = first.count == 0 ? NONE : first;
    }
  }

  private record Pair(Item left, Item right) {}

  private record Weighed(String sku, int count, long note, int grams) {}

  private record Priced(String sku, int count, long cents) {}

  private record SplitPair(NotedItem left, Weighed right) {}

  private record ColouredItem(Colour colour, String sku, int count) {}

  private record Crate(Item label, List<Crate> crates) {}

  private record NotedCrate(NotedItem label, List<NotedCrate> crates, String seal) {}

  private record History(Item first, List<Item> items) {}

  private record NotedHistory(NotedItem first, List<NotedItem> items) {}

  @Retired({"colour", "note"})
  private record BareItem(String sku, int count) {}

  private record BareItems(List<BareItem> items) {}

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
                    cart.items,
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
  void aListMayBeSortedAndEitherShrinkOrGrow() {
    var before = List.of(noted("a", 1), noted("b", 2));

    assertThat(afterEditing(before, Collections::reverse)).isEqualTo(before.reversed());
    assertThat(afterEditing(before, List::removeFirst)).containsExactly(noted("b", 2));
    assertThat(afterEditing(before, items -> items.addFirst(new Item("c", 1))))
        .containsExactly(plain("c", 1), noted("a", 1), noted("b", 2));
  }

  @Test
  void aListSlidesInTwoWrites() {
    byte[] value = stored(new NotedItems(List.of(noted("a", 1), noted("b", 2))));
    Item b = read(value, Items.class).items.getLast();

    value = rewrite(value, Items.class, _ -> new Items(List.of(b)));
    value = rewrite(value, Items.class, _ -> new Items(List.of(b, new Item("c", 3))));

    assertThat(read(value, NotedItems.class).items).containsExactly(noted("b", 2), plain("c", 3));
  }

  @Test
  void anElementIsNeverTakenForTheOneThatItResembles() {
    var before = List.of(noted("tv", 1), noted("cable", 3));

    assertRefused(() -> afterEditing(before, items -> items.set(0, new Item("pen", 1))));
    assertRefused(() -> afterEditing(before, items -> items.set(0, new Item("tv", 2))));
  }

  @Test
  void aRebuiltElementThatResemblesNoneIsNotTakenForNew() {
    assertRefused(() ->
        afterEditing(
            List.of(noted("open", 0), noted("open", 1)),
            items -> items.add(new Item("done", items.removeFirst().count))));
  }

  @Test
  void anElementMayBeRebuiltIfItHasNothingToLose() {
    assertThat(
            afterEditing(
                List.of(plain("a", 1), noted("b", 2)), items -> items.set(0, new Item("a", 5))))
        .containsExactly(plain("a", 5), noted("b", 2));
  }

  @Test
  void aRetiredComponentNeverCausesARefusal() {
    byte[] value = stored(new NotedItems(List.of(noted("a", 1))));

    value = rewrite(value, BareItems.class, _ -> new BareItems(List.of(new BareItem("a", 2))));

    assertThat(read(value, NotedItems.class).items).containsExactly(plain("a", 2));
  }

  @Test
  void aRebuiltRecordThatMovesWithinAValueIsNotTakenForNew() {
    byte[] value = stored(new NotedShelves(List.of(), Map.of("old", noted("a", 1))));
    var rebuilt = new Item("a", 2);

    for (Shelves next :
        List.of(
            new Shelves(List.of(), Map.of("new", rebuilt)),
            new Shelves(List.of(List.of(rebuilt)), Map.of()))) {
      assertRefused(() -> rewrite(value, Shelves.class, _ -> next));
    }
  }

  @Test
  void aRecordThatHasMovedLeavesNothingToTheOneInItsPlace() {
    byte[] value = stored(new NotedHistory(noted("a", 1), List.of()));

    assertRefused(() ->
        rewrite(value, History.class, old -> new History(new Item("b", 1), List.of(old.first))));
  }

  @Test
  void aChangedElementIsRefusedEvenIfTheOldOneIsKeptInAnotherComponent() {
    byte[] value = stored(new NotedHistory(null, List.of(noted("a", 1))));

    assertRefused(() ->
        rewrite(
            value,
            History.class,
            old -> new History(old.items.getFirst(), List.of(oneMore(old.items.getFirst())))));
  }

  @Test
  void aChangedElementIsRefusedEvenIfTheOldOneIsKeptUnderAnotherKey() {
    record Lists(Map<String, List<Item>> lists) {}
    record NotedLists(Map<String, List<NotedItem>> lists) {}
    byte[] value = stored(new NotedLists(Map.of("live", List.of(noted("a", 1)))));
    Item was = read(value, Lists.class).lists.get("live").getFirst();
    var next = new Lists(Map.of("live", List.of(oneMore(was)), "past", List.of(was)));

    assertRefused(() -> rewrite(value, Lists.class, _ -> next));
  }

  @Test
  void anElementMayMoveToAnotherComponentUnchanged() {
    byte[] value = stored(new NotedHistory(null, List.of(noted("a", 1))));

    value = rewrite(value, History.class, old -> new History(old.items.getFirst(), List.of()));

    assertThat(read(value, NotedHistory.class).first).isEqualTo(noted("a", 1));
  }

  @Test
  void aRecordWhoseConstructorRebuildsItsPartsKeepsTheirs() {
    var twin = new NotedItem(null, "b", "twin", 1);
    var history = new NotedHistory(noted("a", 1), List.of(noted("b", 1), twin));
    byte[] value = stored(history);

    assertThat(read(rewrite(value, Tidy.class, it -> it), NotedHistory.class)).isEqualTo(history);
    assertThat(read(stored(read(value, Tidy.class)), NotedHistory.class)).isEqualTo(history);
  }

  @Test
  void aListThatItsConstructorChangesIsNotGuessedAt() {
    byte[] value = stored(new NotedHistory(noted("a", 1), List.of(noted("B", 1))));

    assertRefused(() -> stored(read(value, Tidy.class)));
  }

  @Test
  void aPartThatAConstructorHasRebuiltCountsAsRead() {
    Tidy tidy = read(stored(new NotedHistory(noted("a", 1), List.of(noted("b", 2)))), Tidy.class);

    byte[] other = rewrite(stored(noted("other", 1)), Item.class, _ -> tidy.first);

    assertThat(read(other, NotedItem.class)).isEqualTo(noted("a", 1));
    assertThat(read(stored(tidy.items.getFirst()), NotedItem.class)).isEqualTo(noted("b", 2));
  }

  @Test
  void anElementOfAListThatItsConstructorChangesCannotBePassedOn() {
    Tidy tidy = read(stored(new NotedHistory(noted("a", 1), List.of(noted("B", 2)))), Tidy.class);

    assertRefused(() -> stored(tidy.items.getFirst()));
  }

  @Test
  void aConstantThatAConstructorSubstitutesGetsNothingOfOneValue() {
    var history = new NotedHistory(noted("none", 0), List.of());
    Sparing sparing = read(stored(history), Sparing.class);

    assertThat(read(stored(Sparing.NONE), NotedItem.class)).isEqualTo(plain("none", 0));
    assertThat(read(stored(sparing), NotedHistory.class)).isEqualTo(history);
  }

  @Test
  void aMutableListInARecordThatWasReadIsEditedInTwoWritesOrReplaced() {
    byte[] before = stored(new NotedItems(List.of(noted("a", 1), noted("b", 2))));
    Editable cart = read(before, Editable.class);
    var expected = new NotedItems(List.of(noted("b", 2), plain("c", 3)));

    cart.items.removeFirst();
    byte[] shorter = rewrite(before, Editable.class, _ -> cart);
    cart.items.add(new Item("c", 3));

    assertRefused(() -> rewrite(before, Editable.class, _ -> cart));
    assertThat(read(rewrite(shorter, Editable.class, _ -> cart), NotedItems.class))
        .isEqualTo(expected);
    assertThat(read(stored(cart), NotedItems.class)).isEqualTo(expected);
  }

  @Test
  void oneClassThatANewerJarHasSplitKeepsEachPlaceApart() {
    for (long note : List.of(0L, 7L)) {
      var pair = new SplitPair(noted("a", 1), new Weighed("b", 2, note, 0));

      byte[] value = rewrite(stored(pair), Pair.class, it -> new Pair(it.left, it.right));

      assertThat(read(value, SplitPair.class)).isEqualTo(pair);
    }
  }

  @Test
  void aRecordThatContainsItselfKeepsWhatOnlyItsDeepestPartHas() {
    var crate = new NotedCrate(noted("a", 1), List.of(), "sealed");
    for (int depth = 0; depth < 3; depth++) {
      crate = new NotedCrate(plain("b", depth), List.of(crate), null);
    }

    assertThat(read(rewrite(stored(crate), Crate.class, it -> it), NotedCrate.class))
        .isEqualTo(crate);
  }

  private record Post(String text, List<Post> replies) {}

  private record Topic(String text, List<Comment> replies, String ref) {}

  private record Comment(String text, List<Comment> replies, long ref) {}

  @Test
  void aRecursiveRecordThatANewerJarHasSplitSurvivesARewrite() {
    for (Topic topic :
        List.of(
            new Topic("p", List.of(), "REF"),
            new Topic("p", List.of(new Comment("c", List.of(), 0)), "REF"),
            new Topic("p", List.of(new Comment("c", List.of(), 7)), null))) {
      byte[] once = rewrite(stored(topic), Post.class, it -> it);

      assertThat(read(once, Topic.class)).isEqualTo(topic);
      assertThat(read(rewrite(once, Post.class, it -> it), Topic.class)).isEqualTo(topic);
      assertThat(read(rewrite(once, Topic.class, it -> it), Topic.class)).isEqualTo(topic);
    }
  }

  @Test
  void aComponentThatWasCarriedToWhereItsNameHasAnotherTypeIsNotDroppedSilently() {
    var topic = new Topic("p", List.of(new Comment("c", List.of(), 7)), null);

    byte[] moved = stored(read(stored(topic), Post.class).replies.getFirst());

    assertThat(read(moved, Comment.class).ref).isEqualTo(7);
    assertThatThrownBy(() -> read(moved, Topic.class))
        .hasMessageContaining("ref is stored as long");
  }

  private record ByItem(Map<Item, Long> counts) {}

  @Test
  void aMapWithEqualKeysIsRefusedWhenItIsWrittenAndNotWhenItIsRead() {
    var counts = new IdentityHashMap<Item, Long>();
    counts.put(new Item("a", 1), 1L);
    counts.put(new Item("a", 1), 2L);

    assertThatThrownBy(() -> stored(new ByItem(counts))).hasMessageContaining("equal keys");
    byte[] empty = stored(new ByItem(Map.of()));
    assertThatThrownBy(() -> rewrite(empty, ByItem.class, _ -> new ByItem(counts)))
        .hasMessageContaining("equal keys");
  }

  @Test
  void aComponentThatWasCarriedToAnotherPlaceIsNotTakenForARename() {
    byte[] moved = stored(read(stored(noted("a", 1)), Item.class));

    assertThat(read(moved, Priced.class)).isEqualTo(new Priced("a", 1, 0));
    assertThat(read(rewrite(moved, Priced.class, it -> it), NotedItem.class))
        .isEqualTo(noted("a", 1));
  }

  @Test
  void aRetiredComponentOfWhichTwoVersionsMeetIsDropped() {
    var items =
        List.of(
            read(stored(noted("a", 1)), BareItem.class),
            read(stored(new ColouredItem(Colour.RED, "b", 2)), BareItem.class));

    assertThat(read(stored(new BareItems(items)), NotedItems.class).items)
        .containsExactly(new NotedItem(null, "a", "note of a", 1), plain("b", 2));
  }

  @Test
  void aRetiredComponentForWhichThereIsNoRoomIsDropped() {
    var earlier = new RecordType(List.of(), null);
    var later = new RecordType(List.of("c0"), null);
    var values = new Object[RecordType.COMPONENTS_MAX];
    for (int i = 0; i < values.length; i++) {
      earlier.add(new RecordType.Component("c" + i, Scalar.LONG, true));
      later.add(new RecordType.Component("c" + (i + 1), Scalar.LONG, true));
      values[i] = 1L;
    }
    var record = new Fields(later, values);
    record.source = new Fields(earlier, values);

    assertThat(Widening.schemaFor(later, record, "value")).isEqualTo(Schema.of(later));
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
        .hasMessageContainingAll("Items", "[colour, note]", "Map", "replace", "@Retired");
  }

  @Test
  void randomEditsOfAListKeepEachElementsOwnComponentsOrAreRefused() {
    var random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      List<NotedItem> before =
          IntStream.range(0, random.nextInt(6)).mapToObj(i -> noted("s" + i, 100 * i)).toList();
      byte[] value = stored(new NotedItems(before));
      var items = new ArrayList<>(read(value, Items.class).items);
      boolean isAmbiguous = editAtRandom(items, random);
      Supplier<byte[]> write = () -> rewrite(value, Items.class, _ -> new Items(items));

      if (isAmbiguous) {
        assertRefused(write::get);
      } else {
        assertThat(read(write.get(), NotedItems.class).items)
            .isEqualTo(items.stream().map(SchemaChangeTest::withItsOwnComponents).toList());
      }
    }
  }

  @Test
  void keysKeepWhatIsUnknownAndAreNeverMerged() {
    byte[] one = stored(new NotedStock(Map.of(noted("a", 1), 1L)));
    byte[] two = stored(new NotedStock(Map.of(noted("a", 1), 1L, plain("a", 1), 2L)));

    one = rewrite(one, Stock.class, _ -> new Stock(Map.of(new Item("a", 1), 5L)));

    assertThat(read(one, NotedStock.class).counts).isEqualTo(Map.of(noted("a", 1), 5L));
    assertThatThrownBy(() -> read(two, Stock.class)).hasMessageContaining("two keys");
  }

  /** Returns whether the list ends with an item that was built, and without one that it had. */
  private static boolean editAtRandom(List<Item> items, Random random) {
    Set<Item> read = Collections.newSetFromMap(new IdentityHashMap<>());
    read.addAll(items);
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
    long passedOn = items.stream().filter(read::contains).count();
    return passedOn < items.size() && passedOn < read.size();
  }

  private static NotedItem withItsOwnComponents(Item item) {
    return item.sku.startsWith("new") ? plain(item.sku, item.count) : noted(item.sku, item.count);
  }

  private static void assertRefused(ThrowingCallable write) {
    assertThatThrownBy(write).isInstanceOf(SchemaConflictException.class);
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
        List.of(noted("a", 1), noted("b", 1)),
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
