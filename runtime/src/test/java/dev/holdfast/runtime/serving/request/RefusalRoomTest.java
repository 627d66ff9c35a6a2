package dev.holdfast.runtime.serving.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Reply;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class RefusalRoomTest {
  private static final long SPARE_BYTES = 64 << 20;
  private static final String LONG_REASON = "a".repeat(100_000);

  private final Rig rig = new Rig();
  private final Map<String, ObjectRequest> refusals = new HashMap<>();

  RefusalRoomTest() {
    rig.a.shards.refusalRoom().onDiskChecked(SPARE_BYTES);
    rig.turn("x", x -> x.count.next());
    rig.turn("y", y -> y.count.next());
  }

  @Test
  void whatTheRefusalsOfOneStrangerTakeOnDiskIsBounded() {
    flood(_ -> "x");

    assertThat(refuse("x", "key0")).as("one that was kept").isEqualTo(404);
    assertThat(rig.a.send(rig.post("x", x -> x.count.next()).withKey("key999", true)).body)
        .as("a write, under a key that got 429")
        .isEqualTo("2");
  }

  @Test
  void alsoIfEachGoesToAnotherObjectThatDoesNotExist() {
    flood(i -> "nothing" + i);
  }

  @Test
  void alsoIfTheyAreSmall() {
    ObjectRequest refused = rig.post("x", _ -> Reply.notFound("a".repeat(2000)));
    int status = 0;

    for (int i = 0; i < 25_000; i++) {
      status = rig.a.send(refused.withKey("key" + i, true)).status;
    }

    assertThat(status).isEqualTo(429);
    assertThat(rig.store.countRequestKeys() * 2000L).isLessThan(SPARE_BYTES * 2 / 3);
  }

  @Test
  void theRoomComesBackOnceTheKeysHaveExpired() {
    var room = new RefusalRoom(100, 0);
    room.onDiskChecked(SPARE_BYTES);
    room.charge("stranger", 40 << 20);

    for (int now = 0; now <= 200; now++) {
      room.tick(now);
    }
    assertThat(room.hasRoomFor("stranger")).isFalse();

    room.tick(250);
    assertThat(room.hasRoomFor("stranger")).isTrue();
  }

  private void flood(IntFunction<String> ids) {
    assertThat(rig.a.shards.refusalRoom().keepsMuch()).isFalse();
    long kept = 0;
    for (int i = 0; i < 999; i++) {
      kept += refuse(ids.apply(i), "key" + i) == 404 ? 1 : 0;
    }

    assertThat(rig.a.shards.refusalRoom().keepsMuch()).isTrue();
    assertThat(refuse(ids.apply(999), "key999")).isEqualTo(429);
    assertThat(kept * LONG_REASON.length()).isBetween(SPARE_BYTES / 3, SPARE_BYTES * 2 / 3);
    assertThat(rig.store.countRequestKeys()).isLessThan(999);
    assertThat(refuse("y", "key")).as("another object's refusal").isEqualTo(404);
  }

  private int refuse(String id, String key) {
    return rig.a.send(
            refusals
                .computeIfAbsent(id, _ -> rig.post(id, _ -> Reply.notFound(LONG_REASON)))
                .withKey(key, true))
        .status;
  }
}
