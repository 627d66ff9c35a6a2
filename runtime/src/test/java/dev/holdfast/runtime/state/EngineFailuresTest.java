package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.queue.Chore;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A failure of the engine's own is not the handler's, and no handler can catch it and go on. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class EngineFailuresTest {
  private final Rig rig = new Rig();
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
  void aChoreThatOverflowsItsEntryStopsOnlyItsObject() {
    var value = new byte[Ownership.ENTRY_BYTES_MAX];
    Chore chore = turn -> turn.state().write(Layout.CELLS.name("large"), value);

    rig.engine().objects().deliver(new ObjectAddress("thing", "x"), chore);
    rig.passMillis(2000);

    assertThat(rig.b.shards.stopped()).singleElement().asString().contains("thing/x");
    assertThat(rig.turn("y", y -> y.count.next()).status).isEqualTo(200);
  }

  private Object read(Thing thing) {
    try {
      return thing.items.get(99L).orElse("absent");
    } catch (Throwable anything) {
      if (handlerCatches) {
        return "absent";
      }
      throw anything;
    }
  }

  /** No known input makes them fail, so this takes their known ranges away for one read. */
  private Object readDamaged(Thing thing) {
    try {
      Object tables =
          field(ObjectState.class, "tables").get(field(StoredMap.class, "state").get(thing.items));
      Field known = field(Tables.class, "known");
      Object ranges = known.get(tables);
      known.set(tables, null);
      try {
        return read(thing);
      } finally {
        known.set(tables, ranges);
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  private static Field field(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
