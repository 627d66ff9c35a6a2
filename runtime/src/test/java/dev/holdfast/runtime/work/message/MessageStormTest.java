package dev.holdfast.runtime.work.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Many pairs at once, while workers and reads of the store are late, handlers throw, receivers are
 * suspended and resumed, backups hold the outbox, and owners are lost with what they had not saved.
 */
class MessageStormTest {
  private final List<Late> late = new ArrayList<>();
  private Random random;
  private Rig rig;
  private int senders;
  private int receivers;
  private boolean held;

  private record Late(Runnable task, long untilNanos) {}

  static IntStream seeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everySavedMessageIsHandledOnceAndInOrder(int seed) {
    start(seed);
    for (int step = 0; step < 400; step++) {
      send();
      disturb();
      runLateTasks();
      rig.log.syncThrough(rig.log.length());
      rig.leap(Duration.ofMillis(random.nextInt(8) == 0 ? 600 : 10));
    }
    calmDown();

    assertThat(rig.store.countMessages()).isZero();
    assertThat(rig.parked()).isEmpty();
    assertThat(handledByPair()).isNotEmpty().isEqualTo(sentByPair());
  }

  private void start(int seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    senders = 1 + random.nextInt(6);
    receivers = 1 + random.nextInt(random.nextBoolean() ? 4 : 40);
    long windowBytes = 16L << 10 << random.nextInt(7);
    rig = new Rig(Rig.limits(windowBytes, Limits.DEFAULTS.nodeCacheBytes()), Rig.SERVICE);
    rig.delaysWork =
        task -> {
          long millis = random.nextInt(12) == 0 ? random.nextInt(15_000) : random.nextInt(30);
          return random.nextInt(5) == 0
              && late.add(new Late(task, rig.nanos() + millis * 1_000_000));
        };
    rig.onLine =
        line -> {
          if (rig.poison.contains(receiverOf(line))) {
            throw new IllegalStateException();
          }
        };
  }

  /** The sender keeps what it sends, since only a turn that was saved counts. */
  private void send() {
    String sender = "s" + random.nextInt(senders);
    boolean spreads = random.nextBoolean();
    int first = random.nextInt(receivers);
    int count = random.nextInt(40);
    String padding = "-".repeat(random.nextInt(30) == 0 ? 2000 : 0);
    rig.turn(
        sender,
        it -> {
          for (int i = 0; i < count; i++) {
            String receiver = "r" + (spreads ? first + i : first) % receivers;
            long number = it.count.next();
            String line = receiver + " " + sender + " " + number;
            it.items.put(number, line);
            it.notes.send(receiver, line + padding);
          }
        });
  }

  private void disturb() {
    rig.log.room = random.nextInt(6) > 0;
    rig.log.syncs = random.nextInt(3) == 0;
    rig.log.applies = random.nextBoolean();
    if (rig.engine() == null) {
      return; // The new owner's first read is late.
    }
    var receiver = new ObjectAddress("thing", "r" + random.nextInt(receivers));
    switch (random.nextInt(80)) {
      case 0 -> {
        held = false;
        rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
      }
      case 1 -> hold(true);
      case 2, 3, 4, 5 -> hold(false);
      case 6, 7 -> rig.engine().objects().quarantine().suspend(receiver);
      case 8, 9, 10, 11, 12, 13 -> rig.engine().objects().quarantine().resume(receiver);
      case 14, 15 -> rig.poison.add(receiver.id());
      case 16 -> rig.poison.clear();
      default -> {}
    }
  }

  private void hold(boolean wanted) {
    if (wanted && !held) {
      rig.engine().messages().hold();
    } else if (held && !wanted) {
      rig.engine().messages().resume();
    }
    held = wanted;
  }

  /** The loop gets their results only after the next sync and tick. */
  private void runLateTasks() {
    List<Late> due = late.stream().filter(it -> it.untilNanos <= rig.nanos()).toList();
    late.removeAll(due);
    due.forEach(it -> it.task.run());
  }

  private void calmDown() {
    rig.delaysWork = _ -> false;
    rig.log.room = true;
    rig.log.syncs = true;
    rig.log.applies = true;
    rig.poison.clear();
    hold(false);
    late.forEach(it -> it.task.run());
    rig.settle();
    IntStream.range(0, receivers).forEach(i -> rig.retry("r" + i));
    rig.passMillis(30_000);
  }

  private Map<String, List<String>> sentByPair() {
    var sent = new ArrayList<String>();
    for (int i = 0; i < senders; i++) {
      rig.turn("s" + i, it -> it.items.entries().forEach(line -> sent.add(line.getValue())));
    }
    return byPair(sent);
  }

  private Map<String, List<String>> handledByPair() {
    var handled = new ArrayList<String>();
    for (int i = 0; i < receivers; i++) {
      rig.turn("r" + i, it -> it.diary().forEach(line -> handled.add(line.replace("-", ""))));
    }
    return byPair(handled);
  }

  private static Map<String, List<String>> byPair(List<String> lines) {
    var found = new TreeMap<String, List<String>>();
    for (String line : lines) {
      String pair = line.substring(0, line.lastIndexOf(' '));
      found.computeIfAbsent(pair, _ -> new ArrayList<>()).add(line);
    }
    return found;
  }

  private static String receiverOf(String line) {
    return line.substring(0, line.indexOf(' '));
  }
}
