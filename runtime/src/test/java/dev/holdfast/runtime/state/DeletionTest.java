package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletionTest {
  private static final String EMPTY = "[0,null,0,0]";

  private final Rig rig = new Rig();

  @ParameterizedTest
  @ValueSource(ints = {1, 32, 33, 5_000})
  void nothingButItsLifeIsLeftOfAnObjectOfAnySize(int items) {
    for (int life = 0; life < 3; life++) {
      rig.turn("a", thing -> fill(thing, items));
      rig.turn(
          "a",
          thing -> {
            thing.self.delete();
            fill(thing, 1);
          });

      assertThat(contents()).isEqualTo(EMPTY);
      assertThat(storedKeys())
          .containsExactly(Layout.qualify(new ObjectAddress("thing", "a"), Layout.LIFE));
    }
    rig.passMillis(2_000);
    assertThat(rig.diary("a")).as("timers that fired").isEmpty();
  }

  @Test
  void theVeryNextTurnFindsItEmptyThoughTheStoreStillHasItAll() {
    rig.turn("a", thing -> fill(thing, 100));

    rig.a.submit(deletion());
    Rig.Answer next = rig.a.send(rig.get("a", DeletionTest::contents));

    assertThat(next.body).isEqualTo(EMPTY);
  }

  @Test
  void aReadAfterADeletionWritesNothing() {
    rig.turn("a", thing -> fill(thing, 100));
    rig.a.send(deletion());
    long committed = rig.log.committed();

    contents();

    assertThat(rig.log.committed()).isEqualTo(committed);
  }

  @Test
  void aTurnThatThrowsDeletesNothing() {
    rig.turn("a", thing -> fill(thing, 100));

    rig.turn(
        "a",
        thing -> {
          thing.self.delete();
          throw new IllegalStateException("second thoughts");
        });
    rig.turn("a", thing -> thing.count.next());

    assertThat(contents()).isEqualTo("[2,\"full\",100,0]");
  }

  @Test
  void aReadCannotDelete() {
    ObjectRequest read =
        rig.get(
            "a",
            thing -> {
              thing.self.delete();
              return "done";
            });

    assertThat(rig.a.send(read).status).isEqualTo(500);
  }

  @Test
  void lateRepeatsNeitherBringItBackNorDeleteItsSuccessor() {
    ObjectRequest count = rig.post("a", thing -> thing.count.next()).withKey("count", false);
    ObjectRequest deletion = deletion().withKey("delete", false);
    rig.a.send(count);
    rig.a.send(deletion);
    rig.takeOver(rig.b);

    assertThat(rig.b.send(count).body).isEqualTo("1");
    assertThat(contents()).isEqualTo(EMPTY);
    rig.turn("a", thing -> fill(thing, 1));
    rig.b.send(deletion);
    assertThat(contents()).isEqualTo("[1,\"full\",1,1]");
  }

  @Test
  void whatItSentStillGoesOutAndOnlyItsSuccessorsAnswersComeBack() {
    rig.turn(
        "a",
        thing -> {
          thing.calls.post("/", "old");
          thing.lengths.send("b", "old");
          thing.notes.send("b", "farewell");
          thing.self.delete();
        });
    rig.turn(
        "a",
        thing -> {
          thing.calls.post("/", "new");
          thing.lengths.send("b", "new");
        });
    rig.calls.clear();
    rig.takeOver(rig.b);

    assertThat(rig.calls).extracting(Rig.Call::request).containsExactly("old", "new");
    rig.calls.forEach(call -> call.answer(200, "ok"));
    rig.passMillis(100);

    assertThat(rig.diary("a")).containsExactly("new=3", "new=ok");
    assertThat(rig.diary("b")).containsExactly("farewell");
    assertThat(rig.b.shards.stats().pendingCalls()).isZero();
  }

  @Test
  void messagesKeepTheirCountInBothDirections() {
    for (String note : List.of("first", "second")) {
      rig.a.send(deletion());
      rig.turn("b", thing -> thing.notes.send("a", note));
      rig.turn("a", thing -> thing.notes.send("b", note));
    }

    assertThat(rig.diary("a")).containsExactly("second");
    assertThat(rig.diary("b")).containsExactly("first", "second");
  }

  private static void fill(Thing thing, int items) {
    thing.count.next();
    thing.label.set("full");
    thing.fieldInMemory++;
    LongStream.range(0, items).forEach(i -> thing.items.put(i, "item"));
    LongStream.range(0, items).forEach(i -> thing.timers.set("t" + i, Duration.ofSeconds(1)));
  }

  private ObjectRequest deletion() {
    return rig.post(
        "a",
        thing -> {
          thing.self.delete();
          return "done";
        });
  }

  private String contents() {
    return rig.owner().send(rig.get("a", DeletionTest::contents)).body;
  }

  private static Object contents(Thing thing) {
    return new Object[] {
      thing.count.get(), thing.label.get(), thing.items.first(10_000).size(), thing.fieldInMemory
    };
  }

  private List<Key> storedKeys() {
    var keys = new ArrayList<Key>();
    new ShardStore(rig.store, 0).scan(Layout.STATE, Layout.REQUEST_KEYS, (key, _) -> keys.add(key));
    return keys;
  }
}
