package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts what loading an object, and its turns, cost the store and the log. */
class LoadReadsTest {
  private static final ObjectAddress X = new ObjectAddress("thing", "x");

  private final Rig rig = new Rig();
  private final List<Key> gets = new ArrayList<>();

  @Test
  void aStoredObjectLoadsInOneRead() {
    rig.turn("x", LoadReadsTest::fill);

    assertLoadIsOneRead();
  }

  @Test
  void aNewObjectLoadsInOneReadEvenUnderALaterOwner() {
    rig.turn("other", LoadReadsTest::fill);

    assertLoadIsOneRead();
  }

  @Test
  void aDeletedObjectLoadsInOneRead() {
    rig.turn("x", LoadReadsTest::fill);
    rig.turn("x", x -> x.self.delete());

    assertLoadIsOneRead();
  }

  @Test
  void anObjectLoadsInOneReadAfterARollback() {
    var added = new ArrayList<Runnable>();
    rig.declarations = self -> added.add(self.counter("added")::next);
    rig.turn("x", _ -> added.getLast().run());
    rig.declarations = _ -> {};

    assertLoadIsOneRead();
  }

  @Test
  void anObjectOfAnEarlierReleaseLoadsInOneRead() {
    rig.turn("x", LoadReadsTest::fill);
    rig.store.revertToFirstFormat(X);

    assertLoadIsOneRead();
  }

  @Test
  void aNewObjectsFirstWriteNeedsNoReadButItsLoad() {
    rig.store.scannedFrom.clear();

    rig.turn("x", LoadReadsTest::fill);

    assertThat(rig.store.scannedFrom).containsExactly(Layout.qualify(X, Layout.STATE));
    assertThat(rig.store.gets).isZero();
  }

  @Test
  void aBusyObjectSoonStopsAskingTheStoreAboutNewRequestKeys() {
    IntStream.range(0, 500).forEach(_ -> rig.turn("x", x -> x.count.next()));
    load();
    IntStream.range(0, Limits.BUSY_ROWS_MAX + 20).forEach(_ -> rig.turn("x", x -> x.count.next()));
    rig.store.scannedFrom.clear();
    gets.clear();

    IntStream.range(0, 2_000).forEach(_ -> rig.turn("x", x -> x.items.put(x.count.next(), "")));

    assertThat(rig.store.scannedFrom).isEmpty();
    assertThat(gets).as("the filter's false alarms").hasSizeLessThan(20);
  }

  @Test
  void aQuietObjectAsksTheStoreAboutRequestKeysOnlyTwice() {
    IntStream.range(0, 20).forEach(_ -> rig.turn("x", x -> x.count.next()));
    load();
    rig.store.scannedFrom.clear();

    IntStream.range(0, 30).forEach(_ -> rig.turn("x", x -> x.count.next()));

    assertThat(gets).hasSize(1);
    assertThat(rig.store.scannedFrom).hasSize(1);
  }

  @Test
  void aBusyNewObjectNeverReadsForItsEntriesTimersAndCalls() {
    rig.service = call -> call.answer(200, "ok");
    rig.turn("x", LoadReadsTest::fill);
    rig.store.scannedFrom.clear();
    rig.store.beforeGet = gets::add;

    for (int i = 0; i < 3_000; i++) {
      rig.turn(
          "x",
          x -> {
            long number = x.count.next();
            x.items.put(number, x.items.get(number).orElse("new"));
            x.timers.set("t" + number, Duration.ofHours(1), List.of(x.calls.start("/", "charge")));
          });
    }

    assertThat(rig.store.scannedFrom).isEmpty();
    assertThat(gets)
        .as("only the false alarms of the request keys' filter")
        .allMatch(Layout::isRequestKey)
        .hasSizeLessThan(30);
  }

  @Test
  void aWriteOfACounterAndAnEntryLogsLittleMoreThanItsRequestKey() {
    rig.turn("x", LoadReadsTest::fill);

    rig.turn("x", x -> x.items.put(x.count.next(), "item"));

    assertThat(rig.log.bytesOfLastEntry()).isLessThan(110);
  }

  @Test
  void removingFromAnObjectThatHoldsNothingLeavesNoRow() {
    rig.turn("x", x -> x.items.remove(1L));

    assertThat(rig.store.count(Layout.STATE)).isZero();
  }

  private static void fill(Thing thing) {
    thing.count.next();
    thing.label.set("label");
    thing.items.put(1L, "item");
  }

  private static String readAll(Thing thing) {
    return thing.count.get() + " " + thing.label.get() + thing.items.first(5) + thing.items.get(7L);
  }

  private void assertLoadIsOneRead() {
    load();
    assertThat(rig.store.scannedFrom).containsExactly(Layout.qualify(X, Layout.STATE));
    assertThat(gets).isEmpty();
  }

  private void load() {
    rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
    rig.store.scannedFrom.clear();
    gets.clear();
    rig.store.beforeGet = gets::add;
    assertThat(rig.owner().send(rig.get("x", LoadReadsTest::readAll)).status).isEqualTo(200);
  }
}
