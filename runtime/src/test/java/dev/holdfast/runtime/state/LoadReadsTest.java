package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import dev.holdfast.runtime.state.Layout.Part;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Counts what it costs the store to load an object. */
class LoadReadsTest {
  private static final ObjectAddress X = new ObjectAddress("thing", "x");

  private final Rig rig = new Rig();
  private final List<Key> gets = new ArrayList<>();

  @Test
  void aStoredObjectLoadsByReadingOneRow() {
    rig.turn("x", LoadReadsTest::fill);

    assertLoadReadsOneRow();
  }

  @Test
  void aNewObjectLoadsWithoutAScanEvenUnderALaterOwner() {
    rig.turn("other", LoadReadsTest::fill);

    assertLoadReadsOneRow();
  }

  @Test
  void aDeletedObjectLoadsByReadingOneRow() {
    rig.turn("x", LoadReadsTest::fill);
    rig.turn("x", x -> x.self.delete());

    assertLoadReadsOneRow();
  }

  @Test
  void anObjectLoadsByReadingOneRowAfterARollback() {
    var added = new ArrayList<Runnable>();
    rig.declarations = self -> added.add(self.counter("added")::next);
    rig.turn("x", _ -> added.getLast().run());
    rig.declarations = _ -> {};

    assertLoadReadsOneRow();
  }

  @Test
  void anObjectOfAnEarlierReleaseIsScannedOnlyUntilItChanges() {
    rig.turn("x", LoadReadsTest::fill);
    rig.store.delete(Part.LIFE.of(X).bytes());
    rig.store.delete(Layout.headOf(Layout.OBJECTS).bytes());
    load();
    assertThat(rig.store.scannedFrom).hasSize(5);

    rig.turn("x", x -> x.count.next());

    assertLoadReadsOneRow();
  }

  @Test
  void removingFromAnObjectThatHoldsNothingLeavesNoRow() {
    rig.turn("x", x -> x.items.remove(1L));

    assertThat(rig.store.count(Layout.OBJECTS)).isZero();
  }

  private static void fill(Thing thing) {
    thing.count.next();
    thing.label.set("label");
    thing.items.put(1L, "item");
  }

  private void assertLoadReadsOneRow() {
    load();
    assertThat(rig.store.scannedFrom).isEmpty();
    assertThat(gets).containsExactly(Part.LIFE.of(X));
  }

  private void load() {
    rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
    rig.store.scannedFrom.clear();
    gets.clear();
    rig.store.beforeGet = gets::add;
    assertThat(rig.owner().send(rig.get("x", _ -> "")).status).isEqualTo(200);
  }
}
