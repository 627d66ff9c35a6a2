package dev.holdfast.runtime.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What objects keep in memory is charged to them, and shuts no other object out. */
class FootprintsTest {
  private final Rig rig = new Rig(Rig.limits(16 << 10, 12 << 20), Rig.SERVICE);

  @Test
  void busyObjectsWithCostlyConstructorsLeaveRoomToLoadASmallOne() {
    long[] allocated = {0};
    rig.allocatedBytes = () -> allocated[0];
    rig.declarations = self -> allocated[0] += self.id().equals("till") ? 0 : 8 << 20;
    rig.log.applies = false;

    for (int i = 0; i < 24; i++) {
      rig.turn("ledger" + i, it -> it.count.next());
    }

    assertThat(rig.turn("till", it -> it.count.next()).status).isEqualTo(200);
  }

  @Test
  void andSoDoIdleOnesThatAllWakeAtOnce() {
    long[] allocated = {0};
    rig.allocatedBytes = () -> allocated[0];
    rig.declarations = self -> allocated[0] += self.id().equals("till") ? 0 : 8 << 20;
    for (int i = 0; i < 4; i++) {
      rig.turn("ledger" + i, it -> it.count.next());
    }
    var delayed = new ArrayList<Runnable>();
    rig.delaysWork = delayed::add;
    for (int i = 0; i < 4; i++) {
      rig.turn("ledger" + i, it -> it.count.next());
    }
    rig.delaysWork = _ -> false;

    assertThat(delayed).hasSize(4);
    assertThat(rig.turn("till", it -> it.count.next()).status).isEqualTo(200);
  }

  @Test
  void aDeletedObjectIsChargedForTheArraysThatItsLargestBatchLeft() {
    rig.turn("x", it -> LongStream.range(0, 2000).forEach(key -> it.items.put(key, "")));
    rig.turn("x", it -> it.self.delete());

    assertThat(rig.a.shards.stats().cachedBytes()).isGreaterThan(2000 * 32);
  }

  @Test
  void aNodeWithLittleMemoryKeepsFewAlarmsAndStillFiresEveryTimer() {
    var small = new Rig(Limits.DEFAULTS.withMemory(4 << 20, 1, 64 << 10, 1 << 20), Rig.SERVICE);
    var lines = new ArrayList<String>();
    small.onLine = lines::add;
    var addresses = new ArrayList<WeakReference<ObjectAddress>>();
    for (int i = 0; i < 1000; i++) {
      ObjectRequest request =
          small.post(
              "x" + i,
              it -> {
                it.timers.set("alarm", Duration.ofDays(1));
                return "set";
              });
      addresses.add(new WeakReference<>(request.object()));
      small.a.send(request);
    }
    small.passMillis(20_000);
    System.gc();

    assertThat(addresses.stream().filter(it -> !it.refersTo(null)).count()).isLessThan(100);
    small.leap(Duration.ofDays(1));
    small.passMillis(100);
    assertThat(lines).hasSize(1000);
  }
}
