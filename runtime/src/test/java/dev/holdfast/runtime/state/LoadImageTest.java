package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoadImageTest {
  private Rig rig = new Rig();

  @Test
  void aSmallObjectThatWasEvictedLoadsWithoutTheStore() {
    for (int i = 0; i < 3; i++) {
      rig.turn("x", x -> x.items.put(x.count.next(), "item"));
      evictAll();
    }
    rig.store.scannedFrom.clear();

    assertThat(items("x")).isEqualTo("[1=item, 2=item, 3=item]");
    assertThat(rig.store.scannedFrom).isEmpty();
  }

  @Test
  void anOwnerThatReturnsSeesWhatAnotherHasWritten() {
    rig.turn("x", x -> x.items.put(1L, "old"));
    evictAll();
    rig.takeOver(rig.b);
    rig.turn("x", x -> x.items.put(1L, "new"));
    rig.takeOver(rig.a);

    assertThat(items("x")).isEqualTo("[1=new]");
  }

  @Test
  void anObjectThatOutgrowsItsImageDoesNotGetTheEarlierOneBack() {
    rig.turn("x", x -> x.items.put(1L, "old"));
    evictAll();
    String large = "n".repeat(LoadImage.BYTES_MAX);
    rig.turn("x", x -> x.items.put(1L, large));
    evictAll();

    assertThat(items("x")).isEqualTo("[1=" + large + "]");
  }

  @Test
  void aTimerFiresInAnObjectThatWasLoadedFromItsImage() {
    rig.turn("x", x -> x.timers.set("late", Duration.ofMinutes(30)));
    evictAll();
    rig.passMillis(Duration.ofMinutes(31).toMillis());

    assertThat(rig.diary("x")).singleElement().asString().contains("late");
  }

  @Test
  void theOldestImagesGoOnceTheyFillTheirShareOfMemory() {
    rig = new Rig(Rig.limits(Limits.DEFAULTS.windowBytes(), 256 << 10), Rig.SERVICE);
    for (int i = 0; i < 100; i++) {
      rig.turn("x" + i, x -> x.label.set("l".repeat(1_000)));
    }
    evictAll();
    rig.store.scannedFrom.clear();
    items("x99");
    items("x0");

    assertThat(rig.store.scannedFrom)
        .containsExactly(Layout.qualify(new ObjectAddress("thing", "x0"), Layout.STATE));
  }

  @Test
  void anObjectDoesNotTakeTheImageOfAnotherWithItsHash() {
    rig.turn("x", x -> x.count.next());
    LoadImage ofX = imageOf("x");
    ofX.load((_, _) -> true);
    LoadImage ofY = imageOf("y");
    ofY.inherit(ofX.bytes());
    var keys = new ArrayList<Key>();
    ofY.load((key, _) -> keys.add(key));

    assertThat(keys).isEmpty();
  }

  @Test
  void anyWritesBetweenEvictionsReadBackAsFromAMap() {
    var random = new Random(1);
    var model = new TreeMap<Long, String>();
    for (int step = 0; step < 400; step++) {
      long from = random.nextInt(50);
      long to = from + (random.nextInt(4) == 0 ? random.nextInt(45) : 1);
      String value = "v" + step;
      switch (random.nextInt(8)) {
        case 0 -> {
          rig.turn("x", x -> x.self.delete());
          model.clear();
        }
        case 1, 2, 3 -> {
          rig.turn("x", x -> LongStream.range(from, to).forEach(x.items::remove));
          model.subMap(from, to).clear();
        }
        default -> {
          rig.turn("x", x -> LongStream.range(from, to).forEach(key -> x.items.put(key, value)));
          LongStream.range(from, to).forEach(key -> model.put(key, value));
        }
      }
      if (random.nextBoolean()) {
        evictAll();
        assertThat(items("x")).isEqualTo(model.entrySet().toString());
      }
    }
  }

  private LoadImage imageOf(String id) {
    byte[] label = Layout.labelOf(new ObjectAddress("thing", id));
    return new LoadImage(new ObjectStore(new ShardStore(rig.store, 0), label, () -> false), label);
  }

  private void evictAll() {
    long idleNanos = Limits.DEFAULTS.idleNanos() + TimeUnit.SECONDS.toNanos(1);
    rig.owner().shards.activations().evict(rig.nanos() + idleNanos);
    assertThat(rig.owner().shards.stats().objects()).isZero();
  }

  private String items(String id) {
    return rig.owner()
        .send(rig.get(id, (Thing x) -> x.items.first(1_000).toString()))
        .body
        .replace("\"", "");
  }
}
