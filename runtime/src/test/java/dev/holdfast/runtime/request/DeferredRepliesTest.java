package dev.holdfast.runtime.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.ReadOnlyMap;
import dev.holdfast.api.Reply;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Rig.Answer;
import dev.holdfast.runtime.rig.Thing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A GET may leave its reply to another thread, which reads a snapshot while later turns run. */
class DeferredRepliesTest {
  private final Rig rig = new Rig();
  private int bodiesMade;

  @BeforeEach
  void storeTwoItems() {
    rig.turn("a", thing -> thing.items.put(1L, "stored"));
    rig.turn("a", thing -> thing.items.put(2L, "doomed"));
  }

  @AfterEach
  void noSnapshotIsLeftOpen() {
    assertThat(rig.store.openSnapshots).isZero();
  }

  @Test
  void itShowsTheStoredTheUnfoldedAndItsBatchsWritesButNothingLater() {
    rig.log.folds = false;
    rig.turn("a", thing -> thing.items.put(3L, "unfolded"));
    rig.turn("a", thing -> thing.items.remove(2L));
    rig.log.confirms = false;
    submitPut(4, "batched");
    Answer listing = rig.a.submit(rig.get("a", this::list));
    Answer lookUps =
        rig.a.submit(
            rig.get(
                "a",
                thing -> {
                  ReadOnlyMap<Long, String> items = thing.items.snapshot();
                  return Reply.later(() ->
                      Stream.of(1L, 2L, 3L, 4L, 5L)
                          .map(items::get)
                          .map(it -> it.orElse(""))
                          .toList());
                }));
    submitPut(4, "later in the batch");
    submitPut(5, "later");
    rig.log.folds = true;
    rig.settle();
    rig.turn("a", thing -> thing.self.delete());

    rig.log.confirms = true;
    rig.settle();

    assertThat(listing.body).isEqualTo("\"stored unfolded batched\"");
    assertThat(lookUps.body).isEqualTo("[\"stored\",\"\",\"unfolded\",\"batched\",\"\"]");
  }

  @Test
  void itWaitsForTheWritesThatItShowsAndForARound() {
    rig.log.syncs = false;
    rig.turn("a", thing -> thing.items.put(3L, "unsaved"));
    Answer first = rig.a.send(rig.get("a", this::list));
    assertThat(first.status).isZero();

    rig.log.syncs = true;
    rig.log.confirms = false;
    Answer second = rig.a.send(rig.get("a", this::list));
    assertThat(first.body).isEqualTo("\"stored doomed unsaved\"");
    assertThat(second.status).isZero();

    rig.log.confirms = true;
    rig.settle();
    assertThat(second.status).isEqualTo(200);
  }

  @Test
  void laterTurnsAreAnsweredWhileItIsBeingMade() {
    var statusesMeanwhile = new ArrayList<Integer>();

    Answer listing =
        rig.a.send(
            rig.get(
                "a",
                _ ->
                    Reply.later(() -> {
                      statusesMeanwhile.add(rig.turn("a", it -> it.items.put(3L, "new")).status);
                      return "done";
                    })));

    assertThat(statusesMeanwhile).containsExactly(200);
    assertThat(listing.status).isEqualTo(200);
  }

  @Test
  void aWriteThatATakeoverLosesIsNeverListed() {
    rig.log.syncs = false;
    // The node repeats the unanswered write at the next owner, so each attempt has its own value.
    var attempts = List.of("lost", "repeated").iterator();
    rig.turn("a", thing -> thing.items.put(3L, attempts.next()));
    Answer listing = rig.a.send(rig.get("a", this::list));

    rig.takeOver(rig.b);
    rig.passMillis(500);

    assertThat(listing.body).isEqualTo("\"stored doomed repeated\"");
    assertThat(bodiesMade).isOne();
  }

  @Test
  void beyondTheBoundItIsMadeWithinItsTurnAndTheRoomComesBack() {
    var ids = List.of("b", "c", "d");
    for (String id : ids) {
      rig.turn(id, thing -> thing.items.put(1L, "stored"));
      rig.turn(id, thing -> thing.items.put(2L, "doomed"));
    }
    for (int wave = 0; wave < 2; wave++) {
      bodiesMade = 0;
      rig.log.confirms = false;
      List<Answer> listings =
          IntStream.range(0, DeferredReplies.OPEN_MAX + 3)
              .mapToObj(i -> rig.a.send(rig.get(ids.get(i % ids.size()), this::list)))
              .toList();
      assertThat(rig.store.openSnapshots).isEqualTo(DeferredReplies.OPEN_MAX);
      assertThat(bodiesMade).isEqualTo(3);

      rig.log.confirms = true;
      rig.settle();
      assertThat(listings).allMatch(listing -> listing.body.equals("\"stored doomed\""));
    }
  }

  @Test
  void oneObjectTakesOnlyHalfOfTheRoom() {
    rig.log.confirms = false;
    for (int i = 0; i < DeferredReplies.OPEN_MAX; i++) {
      get(this::list);
    }

    assertThat(rig.store.openSnapshots).isEqualTo(DeferredReplies.OPEN_MAX / 2);
    rig.log.confirms = true;
    rig.settle();
  }

  @Test
  void aSnapshotDoesNotWaitLongAtAGate() {
    rig.log.confirms = false;
    Answer listing = get(this::list);
    rig.passMillis(600);
    int open = rig.store.openSnapshots;
    assertThat(listing.status).isZero();

    rig.log.confirms = true;
    rig.settle();

    assertThat(open).isZero();
    assertThat(listing.body).isEqualTo("\"stored doomed\"");
  }

  @Test
  void oneObjectsSlowBodiesLeaveAPlaceForOthersAndItsQueueGoesToItsOwnTurns() {
    var queued = new ArrayList<Answer>();
    var seen = new ArrayList<Integer>();
    Runnable meanwhile =
        () -> {
          IntStream.range(0, 10).forEach(_ -> queued.add(get(this::list)));
          seen.add(rig.a.send(rig.get("b", this::list)).status);
          seen.add(rig.store.openSnapshots);
          rig.passMillis(600);
          seen.add(rig.store.openSnapshots);
          seen.add(queued.getLast().status);
        };

    getWhile(() -> getWhile(meanwhile));

    assertThat(seen).containsExactly(200, 10, 0, 200);
    assertThat(queued).allMatch(listing -> listing.body.equals("\"stored doomed\""));
  }

  @Test
  void aSnapshotGivesOnlySoManyBytesWhereverItIsRead() {
    for (long key = 10; key < 50; key++) {
      submitPut(key, "x".repeat(500_000));
      rig.settle();
    }

    assertThat(get(thing -> countLater(thing, 20)).body).isEqualTo("20");
    assertThat(get(thing -> countLater(thing, 1000)).status).isEqualTo(500);
    assertThat(get(thing -> thing.items.first(1000).size()).body).isEqualTo("42");
  }

  @Test
  void aBodyThatThrowsOrIsTooLargeIsAFailureOfTheHandler() {
    assertThat(get(_ -> Reply.later(() -> List.of().getFirst())).status).isEqualTo(500);
    assertThat(get(_ -> Reply.later(() -> "x".repeat(9 << 20))).status).isEqualTo(500);
    assertThat(get(this::list).status).isEqualTo(200);
  }

  @Test
  void aBodyThatWasStoppedForFillingTheHeapIsNotRunAgain() {
    rig.failuresFillHeap = true;

    Answer answer = get(_ -> Reply.later(() -> List.of().get(bodiesMade++)));

    assertThat(answer.status).isEqualTo(500);
    assertThat(bodiesMade).isOne();
  }

  @Test
  void aBodyThatReadsTheObjectItselfIsMadeWithinATurn() {
    assertThat(get(thing -> Reply.later(() -> join(thing.items))).body)
        .isEqualTo("\"stored doomed\"");
  }

  @Test
  void aSnapshotServesItsOwnTurnAndNoOther() {
    var kept = new ArrayList<ReadOnlyMap<Long, String>>();

    Answer own =
        get(thing -> {
          kept.add(thing.items.snapshot());
          return join(kept.getFirst());
        });

    assertThat(own.body).isEqualTo("\"stored doomed\"");
    assertThat(get(_ -> join(kept.getFirst())).status).isEqualTo(500);
    assertThat(get(thing -> thing.items.snapshot().first(-1)).status).isEqualTo(500);
  }

  @Test
  void aPostHasNoSnapshotsAndMakesItsReplyAtOnce() {
    assertThat(rig.a.send(rig.post("a", this::list)).status).isEqualTo(500);
    assertThat(rig.a.send(rig.post("a", _ -> Reply.later(() -> 7))).body).isEqualTo("7");
  }

  private Answer get(Function<Thing, Object> script) {
    return rig.a.send(rig.get("a", script));
  }

  /** Sends a GET whose body does not end until {@code meanwhile} has. */
  private void getWhile(Runnable meanwhile) {
    get(_ ->
        Reply.later(() -> {
          meanwhile.run();
          return "done";
        }));
  }

  private static Reply countLater(Thing thing, int limit) {
    ReadOnlyMap<Long, String> items = thing.items.snapshot();
    return Reply.later(() -> items.first(limit).size());
  }

  private void submitPut(long key, String value) {
    rig.a.submit(
        rig.post(
            "a",
            thing -> {
              thing.items.put(key, value);
              return "done";
            }));
  }

  private Reply list(Thing thing) {
    ReadOnlyMap<Long, String> items = thing.items.snapshot();
    return Reply.later(() -> {
      bodiesMade++;
      return join(items);
    });
  }

  private static String join(ReadOnlyMap<Long, String> items) {
    return items.first(10).stream().map(Map.Entry::getValue).collect(Collectors.joining(" "));
  }
}
