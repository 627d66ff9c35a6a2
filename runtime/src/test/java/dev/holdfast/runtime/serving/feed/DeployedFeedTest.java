package dev.holdfast.runtime.serving.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Feed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A deploy costs the watchers of a binary feed no whole view, unless it changes what they see. */
class DeployedFeedTest {
  private static final String LARGE = "0".repeat(RecentChanges.VIEW_BYTES_MIN);

  private final Newsroom room = new Newsroom();
  private final Map<Long, String> truths = new HashMap<>();
  private Feed<?, ?> newest = load(it -> it);
  private String words = "";

  @ParameterizedTest(name = "the owner goes first: {0}")
  @ValueSource(booleans = {true, false})
  void watchersAtAnyVersionGoOnWithChangesAlone(boolean ownerGoesFirst) {
    write(LARGE);
    var quick = new Watcher();
    var late = new Watcher();

    for (int step = 0; step < 400; step++) {
      if (step == (ownerGoesFirst ? 100 : 250)) {
        room.writeAndSwitchTo("s", 2);
        note("s");
      } else if (step == (ownerGoesFirst ? 250 : 100)) {
        switchRelay(2, it -> it);
      }
      IntStream.range(0, RecentChanges.SLOTS).forEach(_ -> write("a"));
      room.run(10);
      quick.read();
      if (step % 70 == 0) {
        late.read();
      }
    }

    for (Watcher watcher : List.of(quick, late)) {
      watcher.catchUp();
      assertThat(watcher.shown).isEqualTo(words);
      assertThat(watcher.wholeViews).isOne();
    }
  }

  @Test
  void aWatcherGetsTheWholeViewIfTheNewCodeMeansSomethingElseByAChangeThatItLacks() {
    write(LARGE);
    var watcher = new Watcher();
    write("b");
    room.run(30);
    new Watcher().read();

    switchRelay(2, _ -> "wrong");
    watcher.catchUp();

    assertThat(watcher.shown).isEqualTo(words);
    assertThat(watcher.wholeViews).isEqualTo(2);
  }

  @Test
  void soItDoesIfTheReplacedCodeFailsOrTheWatcherComesTooLate() {
    boolean[] isBroken = {false};
    newest = load(it -> isBroken[0] ? it.substring(-1) : it);
    write(LARGE);
    var first = new Watcher();
    write("b");
    room.run(30);
    switchRelay(2, it -> it);
    var second = new Watcher();
    isBroken[0] = true;
    first.catchUp();

    write("c");
    first.catchUp();
    switchRelay(Newsroom.FIRST_BUILD, it -> it);
    first.catchUp();
    room.run(5_000);
    second.catchUp();

    assertThat(List.of(first, second)).allMatch(it -> it.shown.equals(words) && it.wholeViews == 2);
  }

  @Test
  void andAfterAReloadOfTheSameBuildWhoseOldClassesAreNotRunAgain() {
    int[] oldRuns = {0};
    newest = load(it -> it + "".repeat(++oldRuns[0]));
    write(LARGE);
    var watcher = new Watcher();

    switchRelay(Newsroom.FIRST_BUILD, it -> it);
    write("b");
    watcher.catchUp();

    assertThat(watcher.wholeViews).isEqualTo(2);
    assertThat(oldRuns[0]).isZero();
  }

  static IntStream seeds() {
    return IntStream.range(0, 100);
  }

  /** One of the relay's jars folds and sends "b" as "B", though its whole views are right. */
  @ParameterizedTest
  @MethodSource("seeds")
  void whateverSwitchesWhenAWatcherSeesOnlyTrueViews(int seed) {
    var dice = new Random(seed);
    write(LARGE);
    var watchers = new ArrayList<>(List.of(new Watcher(), new Watcher(), new Watcher()));

    for (int step = 0; step < 600; step++) {
      switch (dice.nextInt(24)) {
        case 0, 1, 2, 3 -> write(dice.nextInt(8) == 0 ? "b" : "a");
        case 4 -> IntStream.range(0, dice.nextInt(100)).forEach(_ -> write("a"));
        case 5 -> mishap(dice);
        case 6, 7, 8, 9 -> room.tick();
        case 10, 11, 12 -> room.runProbes();
        case 13, 14, 15 -> room.openGate();
        case 16, 17 -> room.deliver();
        case 18 -> Collections.shuffle(room.inFlight, dice);
        case 19 -> room.run(dice.nextInt(400));
        default -> watchers.get(dice.nextInt(watchers.size())).read();
      }
    }

    watchers.forEach(Watcher::catchUp);
    assertThat(watchers).allMatch(it -> it.shown.equals(words));
  }

  private void mishap(Random dice) {
    switch (dice.nextInt(5)) {
      case 0 -> room.inFlight.clear();
      case 1 -> switchRelay(3, it -> it.replace("b", "B"));
      case 2 -> switchRelay(dice.nextInt(1, 3), it -> it);
      default -> {
        room.writeAndSwitchTo("s", dice.nextInt(1, 3));
        note("s");
      }
    }
  }

  private void switchRelay(long build, UnaryOperator<String> meaning) {
    room.relaysBuild = build;
    newest = load(meaning);
  }

  private void write(String word) {
    room.write(word);
    note(word);
  }

  private void note(String word) {
    words += word;
    truths.put(room.version(), words.substring(LARGE.length()));
  }

  private static Feed<?, ?> load(UnaryOperator<String> meaning) {
    return Feed.binary("words", String.class, String.class, view -> new Words(view, meaning));
  }

  /** A whole view begins with an equals sign, and changes with a plus. */
  private static final class Words implements Feed.Copy<String> {
    private final StringBuilder view;
    private final UnaryOperator<String> meaning;

    Words(String view, UnaryOperator<String> meaning) {
      this.view = new StringBuilder(view);
      this.meaning = meaning;
    }

    @Override
    public void apply(String change) {
      view.append(meaning.apply(change));
    }

    @Override
    public byte[] encodeWhole(long version) {
      return ("=" + view).getBytes(UTF_8);
    }

    @Override
    public byte[] encodeChanges(long from, long version, List<String> changes) {
      return ("+" + meaning.apply(String.join("", changes))).getBytes(UTF_8);
    }
  }

  private final class Watcher {
    private final Newsroom.Reader reader = room.new Reader();
    String shown = "";
    int wholeViews;

    Watcher() {
      room.relay.watch(Newsroom.OBJECT, () -> newest, reader);
      room.run(300);
      read();
    }

    void read() {
      String message = reader.read();
      if (message != null) {
        boolean isWhole = message.startsWith("=");
        wholeViews += isWhole ? 1 : 0;
        shown = (isWhole ? "" : shown) + message.substring(1);
        assertThat(shown.substring(LARGE.length())).isEqualTo(truths.get(reader.seen));
      }
    }

    void catchUp() {
      for (int round = 0; round < 10; round++) {
        room.run(300);
        read();
      }
    }
  }
}
