package dev.holdfast.runtime.serving.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Reply;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Set;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/** A shard that is short of disk takes no new write from a client, and goes on with all else. */
class ShortOfDiskTest {
  private final Rig rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
  private final ObjectRequest count = rig.post("x", x -> x.count.next());

  @Test
  void aStrangersRefusalsAddNothingToTheLog() {
    ObjectRequest refused = rig.post("x", _ -> Reply.notFound("a".repeat(2000)));
    beShort(true);
    long length = rig.log.length();

    for (int i = 0; i < 1000; i++) {
      assertThat(rig.a.send(refused.withKey("key" + i, true)).status).isEqualTo(429);
    }

    assertThat(rig.log.length()).isEqualTo(length);
  }

  @Test
  void aRepeatGetsItsFirstAnswerAndARefusedWriteRunsOnceThereIsRoom() {
    assertThat(rig.a.send(count.withKey("before", true)).body).isEqualTo("1");
    beShort(true);
    assertThat(rig.a.send(count.withKey("before", true)).body).isEqualTo("1");
    assertThat(rig.a.send(count.withKey("during", true)).status).isEqualTo(429);

    beShort(false);

    assertThat(rig.a.send(count.withKey("during", true)).body).isEqualTo("2");
  }

  @Test
  void readsTimersAndMessagesGoOn() {
    rig.engine().messages().hold();
    rig.turn("x", x -> x.timers.set("due", Duration.ofSeconds(1)));
    rig.turn("x", x -> x.notes.send("y", "note"));
    beShort(true);
    rig.engine().messages().resume();
    rig.passMillis(2000);

    assertThat(rig.diary("x")).containsExactly("due");
    assertThat(rig.diary("y")).containsExactly("note");
  }

  @Test
  void butOnlyReadsDoOnceItIsOutOfDiskAndThenNothingIsLost() {
    rig.engine().messages().hold();
    rig.turn("x", x -> x.timers.set("due", Duration.ofSeconds(1)));
    rig.turn("w", w -> w.notes.send("y", "note"));
    rig.turn("z", z -> z.calls.post("/", "call"));
    rig.a.shards.holdAllWritesIn(Set.of(rig.shardOf("x")));
    long length = rig.log.length();

    rig.engine().messages().resume();
    rig.calls.getFirst().answer(200, "ok");
    rig.passMillis(2000);
    assertThat(rig.diary("y")).isEmpty();
    assertThat(rig.log.length()).isEqualTo(length);

    rig.a.shards.holdAllWritesIn(Set.of());
    rig.passMillis(5000);
    assertThat(rig.diary("x")).containsExactly("due");
    assertThat(rig.diary("y")).containsExactly("note");
    assertThat(rig.diary("z")).containsExactly("call=ok");
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void anObjectIsReadThoughItsTimerWaitsForRoom() {
    rig.turn("x", x -> x.timers.set("due", Duration.ofSeconds(1)));
    rig.a.shards.holdAllWritesIn(Set.of(rig.shardOf("x")));
    ObjectRequest read = rig.get("x", x -> x.count.get());
    assertThat(rig.a.send(read).status).isEqualTo(200);

    rig.passMillis(2000);

    assertThat(rig.a.send(read).status).as("the known bug is gone").isNotEqualTo(200);
    Assumptions.abort("known bug: journal/bugs/reads-wait-on-an-exhausted-disk.md");
  }

  /** Expected to fail likewise. */
  @Test
  void aTimerThatDeletesItsObjectFiresThoughTheShardIsOutOfDisk() {
    var fired = new ArrayList<String>();
    rig.turn(
        "x",
        x -> {
          x.timers.set("end", Duration.ofSeconds(1));
          rig.onLine =
              line -> {
                fired.add(line);
                x.self.delete();
              };
        });
    rig.a.shards.holdAllWritesIn(Set.of(rig.shardOf("x")));

    rig.passMillis(5000);

    assertThat(fired).as("the known bug is gone").isEmpty();
    rig.a.shards.holdAllWritesIn(Set.of());
    rig.passMillis(5000);
    assertThat(fired).contains("end");
    Assumptions.abort("known bug: journal/bugs/an-exhausted-disk-holds-its-deletions.md");
  }

  @Test
  void aNewOwnerRefusesFromItsFirstRequest() {
    rig.b.shards.refuseWritesIn(Set.of(rig.shardOf("x")));

    rig.takeOver(rig.b);

    assertThat(rig.b.send(count).status).isEqualTo(429);
  }

  private void beShort(boolean isShort) {
    int shard = rig.engine().objects().ownership().shard();
    rig.a.shards.refuseWritesIn(isShort ? Set.of(shard) : Set.of());
  }
}
