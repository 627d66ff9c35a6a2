package dev.holdfast.runtime.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Rig.Answer;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchTest {
  private final Rig rig = new Rig();

  @Test
  void requestsThatComeTogetherShareOneEntryWhateverTheirObjects() {
    List<Answer> answers = IntStream.range(0, 30).mapToObj(n -> count("o" + n % 3)).toList();
    rig.settle();

    assertThat(rig.log.length()).isOne();
    assertThat(answers.getLast().body).isEqualTo("10");
    rig.takeOver(rig.b);
    assertThat(List.of("o0", "o1", "o2")).allMatch(id -> storedCount(id).equals("10"));
  }

  @Test
  void aTurnThatThrowsIsUndoneAloneInItsBatch() {
    Answer before = count("x");
    Answer failed =
        countAnd(
            "x",
            _ -> {
              throw new IllegalStateException();
            });
    Answer after = count("x");
    rig.settle();

    assertThat(List.of(before.body, failed.status, after.body)).containsExactly("1", 500, "2");
    rig.takeOver(rig.b);
    assertThat(storedCount("x")).isEqualTo("2");
  }

  @Test
  void aReadInABatchWithWritesStillWaitsForARound() {
    rig.log.confirms = false;
    count("x");
    Answer read = rig.a.submit(rig.get("x", x -> x.count.get()));
    rig.settle();
    assertThat(read.status).isZero();

    rig.log.confirmRoundsSoFar();
    assertThat(read.body).isEqualTo("1");
  }

  @Test
  void aReadDoesNotWaitForTheWriteOfAnotherObjectInItsBurst() {
    rig.log.syncs = false;
    Answer write = count("x");
    Answer read = rig.a.submit(rig.get("y", y -> y.count.get()));
    rig.settle();

    assertThat(List.of(write.status, read.status)).containsExactly(0, 200);
  }

  @Test
  void aTurnThatBlocksAndThenThrowsNeitherDelaysNorUndoesTheTurnBeforeIt() {
    var answeredMeanwhile = new ArrayList<String>();
    Answer before = count("x");
    countAnd(
        "x",
        _ -> {
          rig.passMillis(10);
          answeredMeanwhile.add(before.body);
          throw new IllegalStateException();
        });
    rig.settle();

    assertThat(answeredMeanwhile).containsExactly("1");
    rig.takeOver(rig.b);
    assertThat(storedCount("x")).isEqualTo("1");
  }

  @Test
  void aLongQueueIsAnsweredInPartsAndOtherObjectsRunInBetween() {
    var order = new ArrayList<String>();
    Consumer<Thing> slowly =
        thing -> {
          order.add(thing.self.id());
          rig.standStill(Duration.ofNanos(Batcher.NANOS_MAX / 2));
        };
    List.of("x", "x", "x", "y").forEach(id -> countAnd(id, slowly));
    rig.settle();

    assertThat(order).containsExactly("x", "x", "y", "x");
  }

  @Test
  void aTurnThatAlmostFillsAnEntryDoesNotShareItWithTheTurnBefore() {
    var sizes = new ArrayList<Integer>();
    rig.log.onAppend = () -> sizes.add(rig.log.length() == 0 ? 0 : rig.log.bytesOfLastEntry());
    Answer small = countAnd("x", x -> x.label.set("s".repeat(200_000)));
    Answer large =
        countAnd(
            "x", x -> List.of(1L, 2L, 3L, 4L).forEach(n -> x.items.put(n, "l".repeat(1_040_000))));
    rig.settle();
    sizes.add(rig.log.bytesOfLastEntry());

    assertThat(List.of(small.body, large.body)).containsExactly("1", "2");
    assertThat(sizes).allMatch(bytes -> bytes <= Ownership.ENTRY_BYTES_MAX);
  }

  @Test
  void aTakeoverInTheMiddleOfABatchRunsEachOfItsRequestsOnce() {
    Answer before = count("x");
    Answer during =
        countAnd(
            "x",
            _ -> {
              if (rig.owner() == rig.a) {
                rig.takeOver(rig.b);
              }
            });
    Answer after = count("x");
    rig.passMillis(1000);

    assertThat(List.of(before.body, during.body, after.body))
        .containsExactlyInAnyOrder("1", "2", "3");
    assertThat(storedCount("x")).isEqualTo("3");
    assertThat(rig.a.shards.stats().waitingBytes()).isZero();
  }

  @Test
  void anObjectThatIsBehindSavesEveryTurnAndRunsNoRepeat() {
    var requests = new ArrayList<ObjectRequest>();
    for (long n = 0; n < 300; n++) {
      long item = n;
      Function<Thing, Object> turn =
          thing -> {
            rig.standStill(Duration.ofNanos(Batcher.NANOS_MAX / 32));
            thing.items.put(item, "i".repeat(100));
            return thing.count.next();
          };
      requests.add(rig.post("x", turn).withKey("k" + n, true));
    }
    List<Answer> first = requests.stream().limit(192).map(rig.a::submit).toList();
    rig.settle();
    List<Answer> later = requests.stream().map(rig.a::submit).toList();
    rig.settle();

    assertThat(first.getLast().body).isEqualTo("192");
    assertThat(later.stream().map(it -> Integer.valueOf(it.body)))
        .containsExactlyElementsOf(IntStream.rangeClosed(1, 300).boxed().toList());
    rig.takeOver(rig.b);
    assertThat(rig.b.send(rig.get("x", it -> it.items.first(1000).size())).body).isEqualTo("300");
    assertThat(rig.b.send(requests.getLast()).body).isEqualTo("300");
    assertThat(storedCount("x")).isEqualTo("300");
  }

  private Answer count(String id) {
    return countAnd(id, _ -> {});
  }

  private Answer countAnd(String id, Consumer<Thing> more) {
    return rig.a.submit(
        rig.post(
            id,
            thing -> {
              long count = thing.count.next();
              more.accept(thing);
              return count;
            }));
  }

  private String storedCount(String id) {
    return rig.owner().send(rig.get(id, it -> it.count.get())).body;
  }
}
