package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.PendingReply;
import dev.holdfast.api.Reply;
import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.queue.SystemEvent;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A failure of the engine's own is not the handler's, and no handler can catch it and go on. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class EngineFailuresTest {
  private final Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE);
  private final boolean handlerCatches;

  EngineFailuresTest(boolean handlerCatches) {
    this.handlerCatches = handlerCatches;
    rig.turn("x", x -> LongStream.range(0, 100).forEach(key -> x.items.put(key, "stored")));
    rig.takeOver(rig.b);
  }

  @Test
  void anObjectWhoseTablesFailAnswersNothingUntilItHasBeenLoadedAfresh() {
    var isFirst = new AtomicBoolean(true);
    ObjectRequest request =
        rig.post("x", x -> isFirst.getAndSet(false) ? readDamaged(x) : read(x)).withKey("k", true);

    Rig.Answer first = rig.b.send(request);
    rig.passMillis(2000);

    assertThat(first.status).isEqualTo(503);
    assertThat(rig.turn("y", y -> y.count.next()).status).isEqualTo(200);
    rig.passMillis(10_000);
    assertThat(rig.b.send(request).body).contains("stored");
  }

  @ParameterizedTest
  @ValueSource(strings = {"timer", "cancel", "call", "message"})
  void soDoesOneWhoseQueuesFail(String step) {
    var isFirst = new AtomicBoolean(true);
    ObjectRequest request =
        rig.post(
                "x",
                x -> {
                  if (!isFirst.getAndSet(false)) {
                    return queue(x, step);
                  }
                  var turn = (Turn) valueOf(x.timers, "turn");
                  return without(turn.eventSource(), "queueSet", () -> queue(x, step));
                })
            .withKey("k", true);

    Rig.Answer first = rig.b.send(request);
    rig.passMillis(2000);
    assertThat(first.status).isEqualTo(503);

    rig.passMillis(10_000);
    assertThat(rig.b.send(request).body).contains("queued");
  }

  @Test
  void anAuthorsBadArgumentsSuspendNothing() {
    String tooLong = "n".repeat(2 << 20);
    List<Consumer<Thing>> mistakes =
        List.of(
            x -> x.timers.set(tooLong, Duration.ZERO),
            x -> x.timers.set("never", Duration.ofSeconds(Long.MAX_VALUE)),
            x -> x.timers.cancel(tooLong),
            x -> x.calls.start("/", tooLong.repeat(8)),
            x -> x.notes.send("y", tooLong),
            x -> x.self.reply(new PendingReply(tooLong), Reply.ok("")),
            x -> IntStream.range(0, 100).forEach(_ -> x.notes.send("y", "n".repeat(1 << 19))));

    for (Consumer<Thing> mistake : mistakes) {
      assertThat(rig.turn("x", mistake).status).isEqualTo(500);
    }
  }

  @Test
  void aSystemEventThatThrowsStopsOnlyItsObject() {
    SystemEvent systemEvent = _ -> List.of().iterator().next();

    rig.engine().objects().deliver(new ObjectAddress("thing", "x"), systemEvent);
    rig.passMillis(2000);

    assertThat(rig.b.shards.stopped()).singleElement().asString().contains("thing/x");
  }

  @Test
  void aStoreThatCannotBeReadStopsTheNode() {
    ObjectRequest request =
        rig.get(
            "x",
            x -> {
              rig.store.broken = true;
              Object found = read(x);
              rig.store.broken = false;
              return found;
            });

    assertThatThrownBy(() -> rig.b.send(request)).isInstanceOf(ShardStore.Failure.class);
  }

  @Test
  void aSystemEventThatOverflowsItsEntryStopsOnlyItsObject() {
    var value = new byte[Ownership.ENTRY_BYTES_MAX];
    SystemEvent systemEvent = turn -> turn.state().write(Layout.CELLS.name("large"), value);

    rig.engine().objects().deliver(new ObjectAddress("thing", "x"), systemEvent);
    rig.passMillis(2000);

    assertThat(rig.b.shards.stopped()).singleElement().asString().contains("thing/x");
    assertThat(rig.turn("y", y -> y.count.next()).status).isEqualTo(200);
  }

  private Object read(Thing thing) {
    return handle(() -> thing.items.get(99L).orElse("absent"));
  }

  private Object queue(Thing thing, String step) {
    return handle(() -> {
      switch (step) {
        case "timer" -> thing.timers.set("t", Duration.ofHours(1));
        case "cancel" -> thing.timers.cancel("t");
        case "call" -> thing.calls.start("/", "q");
        default -> thing.notes.send("y", "note");
      }
      return "queued";
    });
  }

  private Object handle(Supplier<Object> step) {
    try {
      return step.get();
    } catch (Throwable anything) {
      if (handlerCatches) {
        return "absent";
      }
      throw anything;
    }
  }

  private Object readDamaged(Thing thing) {
    return without(valueOf(valueOf(thing.items, "state"), "tables"), "known", () -> read(thing));
  }

  /** No known input makes the engine fail, so this takes one of its parts away for one step. */
  private static Object without(Object owner, String part, Supplier<Object> step) {
    Object kept = valueOf(owner, part);
    set(owner, part, null);
    try {
      return step.get();
    } finally {
      set(owner, part, kept);
    }
  }

  private static Object valueOf(Object owner, String name) {
    try {
      return field(owner, name).get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  private static void set(Object owner, String name, Object value) {
    try {
      field(owner, name).set(owner, value);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
