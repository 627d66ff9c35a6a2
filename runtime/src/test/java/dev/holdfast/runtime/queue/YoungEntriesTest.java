package dev.holdfast.runtime.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import dev.holdfast.runtime.state.DirectoryAudit;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** Timers whose rows only the log has had must behave as any others do. */
class YoungEntriesTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  /** By name, when each timer of a committed turn is due. */
  private TreeMap<String, Long> model = new TreeMap<>();

  private final List<String> wrong = new ArrayList<>();
  private Random random;
  private Rig rig;
  private int names;

  @RepeatedTest(30)
  void eachFiresOnceAndOnTimeUnlessItWasUndoneOrCancelled(RepetitionInfo repetition) {
    int seed = repetition.getCurrentRepetition();
    random = new Random(seed);
    start(List.of(0, 20_000, 200_000).get(seed % 3));
    rig.onLine = this::onFired;
    for (int step = 0; step < 1_500; step++) {
      step();
      assertThat(wrong).isEmpty();
      WakeRowAudit.check(new ShardStore(rig.store, 0));
      DirectoryAudit.check(new ShardStore(rig.store, 0), () -> rig.format);
    }
    rig.log.applies = true;
    rig.passMillis(21_000);

    assertThat(wrong).isEmpty();
    assertThat(model).isEmpty();
    assertThat(rig.store.countWork()).isZero();
  }

  @Test
  void timersThatDieYoungNeedNoReadOfTheStoreThoughNoCacheHasRoom() {
    start(0);
    cancelMany();
    var read = new ArrayList<Key>();
    rig.store.beforeGet = read::add;
    for (int n = 0; n < 100; n++) {
      String name = "t" + n;
      rig.turn("x", it -> it.timers.set(name, MINUTE));
      rig.passMillis(20);
      rig.turn("x", it -> it.timers.cancel(name));
      rig.passMillis(20);
    }

    assertThat(read).noneMatch(key -> key.startsWith(Layout.WORK));
  }

  @Test
  void theHighestNameIsNotTakenForNewOnceItsTimerIsAnOrdinaryOne() {
    start(0);
    cancelMany();
    var fired = new ArrayList<String>();
    rig.onLine = fired::add;
    rig.turn("x", it -> it.timers.set("highest", MINUTE));
    rig.passMillis(9_000);
    cancelMany();

    rig.turn("x", it -> it.timers.set("highest", Duration.ofSeconds(1)));
    rig.passMillis(70_000);

    assertThat(fired).containsExactly("highest");
    assertThat(rig.store.countWork()).isZero();
    WakeRowAudit.check(new ShardStore(rig.store, 0));
  }

  @Test
  void anObjectThatHasOnlyYoungTimersIsListedUntilTheLastHasGone() {
    start(200_000);
    cancelMany();
    rig.turn("x", it -> it.timers.set("young", MINUTE));
    rig.turn("x", it -> it.label.clear());
    rig.passMillis(100);
    assertThat(rig.store.count(Layout.DIRECTORY)).isOne();

    rig.turn("x", it -> it.timers.cancel("young"));
    rig.passMillis(100);
    assertThat(rig.store.count(Layout.DIRECTORY)).isZero();
  }

  @Test
  void deletingAnObjectDeletesHoweverManyYoungTimersItHas() {
    start(200_000);
    cancelMany();
    rig.turn("x", it -> IntStream.range(0, 100).forEach(n -> it.timers.set("t" + n, MINUTE)));
    rig.turn("x", it -> it.self.delete());
    rig.passMillis(70_000);

    assertThat(rig.diary("x")).isEmpty();
    assertThat(rig.store.countWork()).isZero();
  }

  private void start(long cacheBytes) {
    Limits usual = Limits.DEFAULTS;
    rig =
        new Rig(
            new Limits(
                usual.deadlineNanos(),
                usual.burstNanos(),
                usual.queueDelayNanos(),
                usual.nodeWaitingBytes(),
                cacheBytes,
                usual.nodeCacheBytes(),
                usual.idleNanos(),
                usual.windowBytes(),
                usual.nodeWindowBytes(),
                usual.nodeViewBytes(),
                usual.feedFanOut(),
                usual.messageBacklog(),
                usual.keyLifeNanos()),
            Rig.SERVICE);
  }

  /** Earns the object room for young timers, and leaves it with one cell. */
  private void cancelMany() {
    rig.turn("x", it -> it.label.set("exists"));
    rig.turn("x", it -> IntStream.range(0, 200).forEach(n -> it.timers.set("c" + n, MINUTE)));
    rig.turn("x", it -> IntStream.range(0, 200).forEach(n -> it.timers.cancel("c" + n)));
    rig.passMillis(100);
  }

  private void onFired(String name) {
    Long dueMillis = model.remove(name);
    if (dueMillis == null || dueMillis > rig.wallMillis()) {
      wrong.add(name + " fired, and was due at " + dueMillis);
    } else if (model.values().stream().anyMatch(other -> other < dueMillis)) {
      wrong.add(name + " passed an earlier timer");
    }
  }

  private void step() {
    int choice = random.nextInt(400);
    if (choice < 300) {
      for (int left = 1 + random.nextInt(3); left > 0; left--) {
        var _ = rig.owner().submit(rig.post("x", this::act));
      }
      rig.settle();
    } else if (choice < 380) {
      rig.passMillis(random.nextInt(30) == 0 ? 3_000 : 30);
      long lateMillis = rig.wallMillis() - 200;
      assertThat(model.values()).allMatch(dueMillis -> dueMillis > lateMillis);
    } else if (choice < 399) {
      rig.log.applies = !rig.log.applies;
    } else {
      rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
    }
  }

  private Object act(Thing thing) {
    var next = new TreeMap<>(model);
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      act(thing, next);
    }
    if (random.nextInt(300) == 0) {
      thing.self.delete();
      next.clear();
    }
    if (random.nextInt(8) == 0) {
      throw new IllegalStateException("undone on purpose");
    }
    model = next;
    return "";
  }

  private void act(Thing thing, Map<String, Long> next) {
    int choice = random.nextInt(100);
    String recent = "t" + (names - random.nextInt(random.nextInt(10) == 0 ? 200 : 12));
    if (choice < 25) {
      String name = choice < 2 ? recent : "t" + ++names;
      long millis = random.nextInt(10) == 0 ? 1 + random.nextInt(20_000) : 2_500;
      thing.timers.set(name, Duration.ofMillis(millis), List.of());
      next.put(name, rig.wallMillis() + millis + 1);
    } else if (choice < 96) {
      thing.timers.cancel(recent);
      next.remove(recent);
    } else if (choice < 98) {
      thing.label.set("exists");
    } else {
      thing.label.clear();
    }
  }
}
