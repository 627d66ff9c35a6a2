package dev.holdfast.runtime.serving.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Cell;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sender;
import dev.holdfast.api.Timers;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/** A shard that is short of disk takes no new write from a client, and goes on with all else. */
class ShortOfDiskTest {
  private static final Message<Integer> START = new Message<>("thing", "start", Integer.class);

  private Sender<Integer> starter;
  private Timers shrinker;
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

    assertThat(fired).containsExactly("end");
    assertThat(rig.store.countTimers()).isZero();
  }

  @Test
  void timersThatFreeRoomAreSavedAndThoseThatTakeMoreAreTriedOnceAndWait() {
    var tried = new ArrayList<String>();
    rig.declarations =
        self -> {
          OrderedMap<Integer, byte[]> parts = self.map("parts", Integer.class, byte[].class);
          Timers timers =
              self.timers(
                  "job",
                  name -> {
                    tried.add(self.id());
                    parts.remove(1);
                    parts.put(2, new byte[Integer.parseInt(name)]);
                  });
          self.on(
              START,
              keptBytes -> {
                parts.put(1, new byte[100_000]);
                timers.set(keptBytes.toString(), Duration.ofSeconds(1));
              });
          starter = self.sender(START);
        };
    rig.turn("boss", _ -> Map.of("shrinks", 10, "grows", 200_000).forEach(starter::send));
    rig.passMillis(500);
    rig.a.shards.holdAllWritesIn(Set.of(0));

    rig.passMillis(5000);
    assertThat(tried).containsExactlyInAnyOrder("shrinks", "grows");
    assertThat(rig.store.countTimers()).isOne();
    assertThat(rig.a.send(rig.get("shrinks", it -> it.count.get())).status).isEqualTo(200);

    rig.a.shards.holdAllWritesIn(Set.of());
    rig.passMillis(5000);
    assertThat(tried).containsExactlyInAnyOrder("shrinks", "grows", "grows");
    assertThat(rig.store.countTimers()).isZero();
  }

  @Test
  void turnsThatFreeNextToNothingSoonWaitToo() {
    var left = new AtomicInteger(1_000_000);
    rig.declarations =
        self -> {
          Cell<byte[]> blob = self.cell("blob", byte[].class);
          shrinker =
              self.timers(
                  "shrink",
                  name -> {
                    blob.set(new byte[left.addAndGet(-1_000)]);
                    shrinker.set(name, Duration.ofMillis(10));
                  });
        };
    rig.turn("x", _ -> shrinker.set("again", Duration.ZERO));
    rig.passMillis(50);
    rig.a.shards.holdAllWritesIn(Set.of(0));
    int before = left.get();

    rig.passMillis(2000);

    assertThat((before - left.get()) / 1_000).as("turns of 1 MB").isBetween(2, 6);
  }

  @Test
  void aClientThatWaitsForAReplyGetsItThoughTheShardIsOutOfDisk() {
    Rig.Answer waiting =
        rig.a.send(rig.post("x", x -> x.self.defer(Duration.ofSeconds(20), Reply.ok("late"))));
    rig.a.shards.holdAllWritesIn(Set.of(0));

    rig.passMillis(25_000);

    assertThat(waiting.body).isEqualTo("\"late\"");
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
