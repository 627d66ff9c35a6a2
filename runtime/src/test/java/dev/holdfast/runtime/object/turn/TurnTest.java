package dev.holdfast.runtime.object.turn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Rig.Answer;
import dev.holdfast.runtime.rig.Thing;
import dev.holdfast.runtime.state.ShardStore;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TurnTest {
  private Rig rig = new Rig();

  @Test
  void aTurnThatThrowsLeavesNoTraceAndItsInstanceIsRebuiltFromUnappliedWrites() {
    rig.log.applies = false;
    rig.turn("x", thing -> thing.count.next());

    Answer failure =
        rig.turn(
            "x",
            thing -> {
              thing.count.next();
              thing.fieldInMemory = 7;
              thing.calls.post("/", "charge");
              thing.notes.send("y", "note");
              thing.timers.set("alarm", Duration.ZERO);
              throw new StackOverflowError();
            });
    rig.passMillis(100);

    assertThat(failure.status).isEqualTo(500);
    assertThat(rig.log.length()).isEqualTo(1);
    assertThat(rig.calls).isEmpty();
    assertThat(rig.a.send(rig.get("x", x -> List.of(x.count.get(), x.fieldInMemory))).body)
        .isEqualTo("[1,0]");
  }

  @Test
  void aHandlerThatFindsItsRequestMalformedLosesItsInstanceToo() {
    Answer refusal =
        rig.turn(
            "x",
            thing -> {
              thing.fieldInMemory = 7;
              thing.request.body(Long.class);
            });

    assertThat(refusal.status).isEqualTo(400);
    assertThat(rig.a.send(rig.get("x", x -> x.fieldInMemory)).body).isEqualTo("0");
  }

  @Test
  void aMalformedBodyThatNoHandlerSeesRebuildsNothing() {
    rig.turn("x", thing -> thing.fieldInMemory = 7);
    var x = new ObjectAddress("thing", "x");

    Answer refusal = rig.a.send(new ObjectRequest(x, "PUT", "/things/x", new byte[1], null, false));

    assertThat(refusal.status).isEqualTo(400);
    assertThat(rig.a.send(rig.get("x", it -> it.fieldInMemory)).body).isEqualTo("7");
  }

  @Test
  void idleObjectsAreChargedForTheMessagesThatTheyLastSent() {
    // A sender whose message is in the send budget is charged there instead. This send budget holds
    // one.
    rig = new Rig(Rig.limits(16 << 10, 1 << 20), Rig.SERVICE);
    rig.engine().messages().hold();
    for (int i = 0; i < 20; i++) {
      rig.turn("x" + i, thing -> thing.notes.send("y", "m".repeat(200_000)));
      rig.passMillis(1000);
    }

    assertThat(rig.a.shards.stats().objects()).isLessThan(7);
  }

  @Test
  void aTurnTooLargeForTheLogFailsAlone() {
    assertThat(rig.turn("x", thing -> thing.label.set("x".repeat(5 << 20))).status).isEqualTo(500);
    assertThat(rig.a.send(rig.get("x", thing -> thing.label.get().isEmpty())).body)
        .isEqualTo("true");
  }

  @Test
  void aGetCannotWrite() {
    assertThat(rig.a.send(rig.get("x", thing -> thing.count.next())).status).isEqualTo(500);
    assertThat(rig.turn("x", thing -> thing.count.next()).status).isEqualTo(200);
  }

  @Test
  void stateCannotBeUsedOutsideItsObjectsTurn() {
    var leaked = new ArrayList<Thing>();
    rig.turn("x", leaked::add);

    assertThatThrownBy(() -> leaked.getFirst().count.get()).hasMessageContaining("own turns");
    assertThat(rig.turn("y", _ -> leaked.getFirst().label.set("y")).status).isEqualTo(500);
  }

  @Test
  void stateCannotBeDeclaredAfterTheConstructor() {
    assertThat(rig.turn("x", thing -> thing.self.counter("late")).status).isEqualTo(500);
  }

  @Test
  void aStoreThatCannotBeReadStopsTheNodeRatherThanTheTurn() {
    rig.store.broken = true;

    assertThatThrownBy(() -> rig.a.send(rig.get("x", thing -> thing.count.get())))
        .isInstanceOf(ShardStore.Failure.class);
  }

  /** The replica may be dropped next, and a handler that found half its state could spin. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTurnThatIsFencedEndsAtItsNextReadOfTheStoreAndIsRepeatedElsewhere(boolean scans) {
    var steps = new ArrayList<String>();
    Answer answer =
        rig.turn(
            "x",
            thing -> {
              steps.add("began");
              if (steps.size() == 1) {
                rig.takeOver(rig.b);
              }
              var _ = scans ? thing.items.first(1) : thing.items.get(1L);
              steps.add("read");
            });
    rig.passMillis(10);

    assertThat(steps).containsExactly("began", "began", "read");
    assertThat(answer.status).isEqualTo(200);
  }

  @Test
  void anObjectIsEvictedOnlyOnceTheStoreHasItsWrites() {
    rig.log.applies = false;
    rig.turn("x", thing -> thing.count.next());
    rig.leap(Duration.ofMinutes(11));
    assertThat(rig.a.shards.stats().objects()).isEqualTo(1);

    rig.log.applies = true;
    rig.passMillis(20);

    assertThat(rig.a.shards.stats().objects()).isZero();
    assertThat(rig.a.shards.stats().cachedBytes()).isZero();
    assertThat(rig.a.send(rig.get("x", thing -> thing.count.get())).body).isEqualTo("1");
  }

  @Test
  void theLeastUsedObjectsGoFirstWhenMemoryIsShort() {
    rig = new Rig(Rig.limits(1 << 20, 50_000), Rig.SERVICE);
    for (int i = 0; i < 200; i++) {
      rig.turn("cold" + i, thing -> thing.count.next());
      rig.turn("hot", thing -> thing.count.next());
      rig.passMillis(10);
    }

    assertThat(rig.a.shards.stats().cachedBytes()).isLessThanOrEqualTo(50_000);
    assertThat(rig.constructed).isEqualTo(201);
  }

  @Test
  void aCrowdOfObjectsThatCannotBeEvictedDoesNotShieldTheRest() {
    // Little room for idle objects, and enough for a crowd that is larger than one round's visits.
    rig = new Rig(Limits.DEFAULTS.withMemory(128 << 20, 50_000, 1 << 20, 1 << 20), Rig.SERVICE);
    rig.log.applies = false;
    IntStream.range(0, 5000).forEach(i -> rig.turn("unfolded" + i, thing -> thing.count.next()));
    assertThat(rig.a.send(rig.get("read", thing -> thing.count.get())).status).isEqualTo(200);

    rig.passMillis(20);

    assertThat(rig.a.shards.stats().objects()).isEqualTo(5000);
  }

  @Test
  void objectsAreChargedForWhatTheirConstructorsBuildFromNothing() {
    rig = rigWhoseConstructorsAllocate(1 << 20);

    for (int i = 0; i < 100; i++) {
      assertThat(rig.a.send(rig.get("x" + i, thing -> thing.count.get())).status).isEqualTo(200);
      rig.passMillis(10);
    }

    assertThat(rig.a.shards.stats().objects()).isBetween(1, 24);
  }

  @Test
  void aConstructorThatMakesMuchGarbageDoesNotGetItsObjectEvictedAfterEveryTurn() {
    rig = rigWhoseConstructorsAllocate(30 << 20);

    for (int i = 0; i < 3; i++) {
      assertThat(rig.a.send(rig.get("x", thing -> thing.count.get())).status).isEqualTo(200);
      rig.passMillis(20);
    }

    assertThat(rig.constructed).isEqualTo(1);
  }

  /** It has the 24 MiB for objects that a heap of 256 MB gives. */
  private static Rig rigWhoseConstructorsAllocate(int bytes) {
    var made =
        new Rig(Limits.DEFAULTS.withMemory(8 << 20, 24 << 20, 1 << 20, 1 << 20), Rig.SERVICE);
    made.allocatedBytes =
        ManagementFactory.getPlatformMXBean(ThreadMXBean.class)::getCurrentThreadAllocatedBytes;
    var latest = new AtomicReference<byte[]>();
    made.declarations = _ -> latest.set(new byte[bytes]);
    return made;
  }

  @Test
  void whatATurnWroteIsReadBackWithoutTheStore() {
    rig.turn("x", thing -> thing.items.put(1L, "one"));
    int getsBefore = rig.store.gets;

    assertThat(rig.a.send(rig.get("x", thing -> thing.items.get(1L).orElseThrow())).status)
        .isEqualTo(200);
    assertThat(rig.store.gets).isEqualTo(getsBefore);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aMapBehavesLikeATreeMapHoweverFarTheStoreLags(long seed) {
    var random = new Random(seed);
    var model = new TreeMap<Long, String>();
    for (int step = 0; step < 2000; step++) {
      rig.log.applies = random.nextInt(20) == 0;
      long key = random.nextLong(-20, 20) * 50;
      long from = random.nextLong(-20, 20) * 50;
      int limit = random.nextInt(10);
      String value = random.nextBoolean() ? "v" + step : null;
      model.compute(key, (_, _) -> value);
      Answer checked =
          rig.turn(
              "x",
              thing -> {
                if (value == null) {
                  thing.items.remove(key);
                } else {
                  thing.items.put(key, value);
                }
                assertThat(thing.items.get(from)).isEqualTo(Optional.ofNullable(model.get(from)));
                assertThat(thing.items.entries()).containsExactlyElementsOf(model.entrySet());
                assertThat(thing.items.after(from, limit))
                    .isEqualTo(
                        model.tailMap(from, false).entrySet().stream().limit(limit).toList());
              });
      assertThat(checked.status).isEqualTo(200);
    }
  }

  @Test
  void iteratingAMapReadsPastItsFirstPage() {
    rig.turn("x", thing -> IntStream.range(0, 2048).forEach(i -> thing.items.put((long) i, "")));

    assertThat(rig.turn("x", thing -> assertThat(thing.items.entries()).hasSize(2048)).status)
        .isEqualTo(200);
  }
}
