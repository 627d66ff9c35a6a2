package dev.holdfast.runtime.serving.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.serving.feed.Newsroom.Reader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Writes, withdrawals, upgrades and lost pushes come in any order. A listener that folds each
 * change by itself must pass only through views that the owner had, and end at the last.
 */
class RandomFeedsTest {
  private static final Pattern WHOLE = Pattern.compile("\\{'version':(\\d+),'view':'(.*)'}");
  private static final Pattern CHANGES =
      Pattern.compile("\\{'from':(\\d+),'version':\\d+,'changes':\\['(.*)']}");

  /** A view of this size has its changes stored. */
  private static final String LARGE = "0".repeat(RecentChanges.VIEW_BYTES_MIN);

  private record Shown(long version, int viewHash) {}

  private final Newsroom room = new Newsroom();
  private final List<Listener> listeners = new ArrayList<>();
  private final Set<Shown> truths = new HashSet<>();
  private final Map<Long, Shown> madeFrom = new HashMap<>();
  private UnaryOperator<String> layout = it -> it;
  private String words = "";

  static IntStream seeds() {
    return IntStream.range(0, 200);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aListenerPassesOnlyThroughTrueViews(int seed) {
    var dice = new Random(seed);
    writeUnpublished(seed % 4 == 0 ? LARGE : "");
    IntStream.range(0, 3).forEach(_ -> listeners.add(new Listener()));

    for (int step = 0; step < 600; step++) {
      act(dice);
    }
    room.exists = true;
    publish("z");
    for (int round = 0; round < 10; round++) {
      room.run(500);
      listeners.forEach(Listener::read);
    }

    assertThat(listeners).allMatch(it -> it.shown().equals(present()));
  }

  private void act(Random dice) {
    switch (dice.nextInt(24)) {
      case 0, 1, 2, 3 -> publish(dice.nextBoolean() ? "a" : "b");
      case 4 -> publish(words.length() < 100 || dice.nextInt(8) == 0 ? "erase" : "c");
      case 5 -> mishap(dice);
      case 6, 7, 8, 9 -> room.tick();
      case 10, 11, 12 -> room.runProbes();
      case 13, 14, 15 -> room.openGate();
      case 16, 17 -> room.deliver();
      case 18 -> Collections.shuffle(room.inFlight, dice);
      case 19 -> room.run(dice.nextInt(400));
      default -> listeners.get(dice.nextInt(listeners.size())).read();
    }
  }

  private void mishap(Random dice) {
    switch (dice.nextInt(8)) {
      case 0 -> writeUnpublished(dice.nextBoolean() ? "" : "u");
      case 1 -> {
        room.exists = dice.nextInt(3) > 0;
        writeUnpublished("");
      }
      case 2 -> publish("w", dice.nextInt(3) > 0);
      case 3 -> room.inFlight.clear();
      case 4 -> room.discardInstance();
      case 5 -> IntStream.range(0, 600).forEach(_ -> room.tick()); // The lease lapses.
      default -> {
        room.openGate(); // A real relay would be told that its probe had failed.
        boolean isFirst = dice.nextBoolean();
        layout = isFirst ? it -> it : it -> it.replace("b", "B");
        room.upgrade(isFirst ? Newsroom.FIRST_BUILD : 2, layout);
        noteTruth();
      }
    }
  }

  private void publish(String word) {
    publish(word, room.exists);
  }

  private void publish(String word, boolean existsAfter) {
    boolean existed = room.exists;
    if (existed) {
      madeFrom.put(room.version() + 1, present());
    }
    room.exists = existsAfter;
    words = fold(words, word);
    if (word.equals("erase")) {
      room.erase();
    } else {
      room.write(word);
    }
    // What the turn that withdraws the view has published may still be shown.
    if (existed || existsAfter) {
      truths.add(present());
    }
  }

  private void writeUnpublished(String word) {
    words += word;
    room.writeUnpublished(word);
    noteTruth();
  }

  private void noteTruth() {
    if (room.exists) {
      truths.add(present());
    }
  }

  private Shown present() {
    return new Shown(room.version(), layout.apply(words).hashCode());
  }

  private static String fold(String view, String word) {
    return word.equals("erase") ? "" : view + word;
  }

  private final class Listener {
    private Reader reader = room.join();
    private long version = -1;
    private String view = "";

    Shown shown() {
      return new Shown(version, view.hashCode());
    }

    void read() {
      if (reader.refusal != null || (reader.watch != null && reader.watch.hasEnded())) {
        reader = room.join();
      }
      String message = reader.watch == null ? null : reader.read();
      if (message == null) {
        return;
      }
      Matcher whole = WHOLE.matcher(message);
      if (whole.matches()) {
        assertThat(Long.parseLong(whole.group(1))).isGreaterThanOrEqualTo(version);
        version = Long.parseLong(whole.group(1));
        view = whole.group(2);
        assertThat(truths.contains(shown())).as("the view at %d is true", version).isTrue();
        return;
      }
      Matcher changes = CHANGES.matcher(message);
      assertThat(changes.matches()).as(message).isTrue();
      assertThat(Long.parseLong(changes.group(1))).isEqualTo(version);
      for (String word : changes.group(2).split("','", -1)) {
        assertThat(shown()).as("what %s is shown on", message).isEqualTo(madeFrom.get(version + 1));
        view = fold(view, word);
        version++;
      }
    }
  }
}
