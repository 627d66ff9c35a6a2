package dev.holdfast.runtime.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Feed;
import dev.holdfast.api.Publisher;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import dev.holdfast.runtime.serving.feed.FirstReadProbe;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * All that an object holds is in the node's budget, and can be given up. Each use below makes one
 * of an object's structures grow. Give a new structure its own.
 */
class RetainedHeapTest {
  private static final int OBJECTS = 12;

  /** What the JVM's other threads may free meanwhile. */
  private static final long NOISE_BYTES = 128 << 10;

  private static final Random RANDOM = new Random(1);
  private static final String VIEW = "x".repeat(400_000);
  private static final Feed<String, String> FEED =
      Feed.json("words", String.class, String.class, (view, _) -> view);

  @SuppressWarnings("ImmutableEnumChecker")
  enum Use {
    APPENDS(inTurns(40, it -> repeat(500, () -> it.items.put(it.count.next(), "x")))),
    SCATTERED_WRITES(inTurns(20, it -> repeat(500, () -> it.items.put(RANDOM.nextLong(), "x")))),
    LARGE_VALUES(inTurns(8, it -> it.items.put(it.count.next(), "x".repeat(100_000)))),
    NEW_IDS_THAT_ARE_LOOKED_FOR(inTurns(60, RetainedHeapTest::addNewIds)),
    ONE_HUGE_TURN(inTurns(1, it -> repeat(15_000, () -> it.items.put(it.count.next(), "")))),
    A_LARGE_CELL(
        inTurns(2, it -> it.label.set(it.label.get().orElse("x".repeat(300_000))))
            .andThen(inTurns(1, it -> it.label.get()))),
    READS_OF_THE_STORE(
        APPENDS.script.andThen(
            inTurns(1, it -> LongStream.range(0, 20_000).forEach(it.items::get)))),
    SHORT_SCANS(
        APPENDS.script.andThen(
            inTurns(1, it -> repeat(2_000, () -> it.items.after(RANDOM.nextLong(20_000), 2))))),
    /** The page that the last turn asks for comes when the object has gone idle. */
    KEYS_THAT_ARE_READ_FOR_A_FILTER(
        inTurns(1, it -> repeat(5_000, () -> it.items.put(it.count.next(), "x".repeat(20)))),
        inTurns(1, it -> repeat(20, () -> it.items.get(RANDOM.nextLong())))),
    ROWS_THAT_ARE_OVERWRITTEN(
        inTurns(3, it -> LongStream.range(0, 1_000).forEach(n -> it.items.put(n, "x")))),
    CHANGES_FOR_WATCHERS(RetainedHeapTest::publishToWatchers),
    CHANGES_FOR_READERS(RetainedHeapTest::publishToReaders),
    REQUEST_KEYS(inTurns(2_000, it -> it.count.next())),
    TIMERS_THAT_ARE_CANCELLED(inTurns(60, RetainedHeapTest::setAndCancelTimers)),
    MANY_TIMERS_IN_ONE_TURN(
        inTurns(
            1,
            it -> repeat(5_000, () -> it.timers.set("t" + it.count.next(), Duration.ofDays(9))))),
    MANY_CALLS_IN_ONE_TURN(inTurns(1, it -> repeat(5_000, () -> it.calls.post("/", "q")))),
    MANY_MESSAGES_IN_ONE_TURN(
        inTurns(1, it -> repeat(5_000, () -> it.notes.send(it.self.id(), "n"))));

    final BiConsumer<Rig, String> inFormerLife;
    final BiConsumer<Rig, String> script;

    Use(BiConsumer<Rig, String> script) {
      this((_, _) -> {}, script);
    }

    Use(BiConsumer<Rig, String> inFormerLife, BiConsumer<Rig, String> script) {
      this.inFormerLife = inFormerLife;
      this.script = script;
    }

    void applyTo(Rig rig, List<String> ids) {
      ids.forEach(id -> inFormerLife.accept(rig, id));
      // The node makes its table of evicted objects' images with the first.
      rig.turn("small", it -> it.count.next());
      evictAll(rig);
      ids.forEach(id -> script.accept(rig, id));
    }
  }

  @ParameterizedTest
  @EnumSource
  void evictingAllObjectsFreesNoMoreThanTheyWereCharged(Use use) throws JMException {
    Rig rig = newRig(Limits.DEFAULTS);
    List<String> ids = LongStream.range(0, OBJECTS).mapToObj(n -> "o" + n).toList();
    use.applyTo(rig, ids);
    rig.passMillis(2_000);
    long chargedBytes = rig.a.shards.stats().cachedBytes();
    Histogram before = histogram();

    evictAll(rig);

    Histogram after = histogram();
    long uncharged = chargedBytes - rig.a.shards.stats().cachedBytes();
    assertThat(uncharged).isGreaterThan(chargedBytes / 2);
    assertThat(before.totalBytes - after.totalBytes)
        .as("before:%n%s%nafter:%n%s", before.top, after.top)
        .isBetween(uncharged / 3, uncharged + uncharged / 8 + NOISE_BYTES);
  }

  @ParameterizedTest
  @EnumSource
  void objectsThatAreNeverIdleComeDownToTheBudgetAndShutNobodyOut(Use use) {
    Limits limits = Limits.DEFAULTS.withMemory(1 << 20, 3 << 20, 64 << 20, 1 << 20);
    Rig rig = newRig(limits);
    List<String> ids = LongStream.range(0, 2 * OBJECTS).mapToObj(n -> "o" + n).toList();
    use.applyTo(rig, ids);

    // At each tick the store is a write behind, so that none can be evicted. Young timers take 8 s.
    for (int round = 0; round < 12; round++) {
      rig.log.applies = true;
      rig.settle();
      rig.log.applies = false;
      ids.forEach(id -> rig.turn(id, it -> it.count.next()));
      rig.leap(Duration.ofSeconds(1));
    }

    assertThat(rig.a.shards.stats().cachedBytes())
        .isLessThan(limits.nodeCacheBytes() + limits.nodeWaitingBytes() / 2);
    assertThat(rig.turn("newcomer", it -> it.count.next()).status).isEqualTo(200);
  }

  private static void evictAll(Rig rig) {
    rig.heapShortages++;
    rig.passMillis(20);
  }

  private static Rig newRig(Limits limits) {
    var rig = new Rig(limits, Rig.SERVICE);
    rig.isStateChecked = false;
    rig.service = call -> call.answer(200, "a");
    return rig;
  }

  private static BiConsumer<Rig, String> inTurns(int turns, Consumer<Thing> script) {
    return (rig, id) -> repeat(turns, () -> assertThat(rig.turn(id, script).status).isEqualTo(200));
  }

  private static void publishToReaders(Rig rig, String id) {
    ObjectRequest probe =
        FirstReadProbe.of(new ObjectAddress("thing", id), FEED.name(), rig.build());
    publishAfter(probe, rig, 50, it -> it.publish("x".repeat(20_000)));
  }

  /** Each batch's changes are kept for a new owner to push. */
  private static void publishToWatchers(Rig rig, String id) {
    ObjectRequest probe = FirstReadProbe.ofARelay(new ObjectAddress("thing", id), FEED.name());
    rig.intercept = _ -> true; // The rig has no relay to push to.
    publishAfter(probe, rig, 20, it -> repeat(99, () -> it.publish("x".repeat(100))));
    rig.intercepted.clear();
  }

  private static void publishAfter(
      ObjectRequest probe, Rig rig, int turns, Consumer<Publisher<String>> turn) {
    var publisher = new ArrayList<Publisher<String>>();
    rig.declarations = self -> publisher.add(self.publisher(FEED, () -> Optional.of(VIEW)));
    assertThat(rig.a.send(probe).status).isEqualTo(200);
    inTurns(turns, _ -> turn.accept(publisher.getLast())).accept(rig, probe.object().id());
    rig.declarations = _ -> {};
    publisher.clear(); // The rig keeps its scripts.
  }

  private static void addNewIds(Thing thing) {
    repeat(
        400,
        () -> {
          long id = thing.count.next();
          thing.items.put(id, thing.items.get(id).orElse(""));
        });
  }

  private static void setAndCancelTimers(Thing thing) {
    repeat(
        100,
        () -> {
          long number = thing.count.next();
          thing.timers.set("t" + number, Duration.ofDays(9));
          thing.timers.cancel("t" + (number - 2_000));
        });
  }

  private static void repeat(int times, Runnable step) {
    for (int i = 0; i < times; i++) {
      step.run();
    }
  }

  /** The whole text would take 300 kB, and so hide as much that is not charged. */
  private record Histogram(long totalBytes, String top) {}

  /** It collects the heap first. */
  private static Histogram histogram() throws JMException {
    var text =
        (String)
            ManagementFactory.getPlatformMBeanServer()
                .invoke(
                    new ObjectName("com.sun.management:type=DiagnosticCommand"),
                    "gcClassHistogram",
                    new Object[] {null},
                    new String[] {String[].class.getName()});
    return new Histogram(totalOf(text), text.substring(0, 2000));
  }

  /** A collector may fill gaps that are not worth closing. */
  private static long totalOf(String histogram) {
    return histogram
        .lines()
        .map(line -> line.strip().split("\\s+"))
        .filter(words -> words[0].endsWith(":") && !words[3].contains("jdk.internal.vm.Filler"))
        .mapToLong(words -> Long.parseLong(words[2]))
        .sum();
  }
}
