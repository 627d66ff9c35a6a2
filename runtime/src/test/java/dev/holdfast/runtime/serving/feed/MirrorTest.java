package dev.holdfast.runtime.serving.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Feed;
import dev.holdfast.codec.Codec;
import dev.holdfast.codec.Header;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.runtime.port.TimeLimit;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MirrorTest {
  private static final Topic TOPIC = new Topic(Newsroom.OBJECT, Newsroom.WORDS.name());
  private static final Codec<String> TEXT = Codec.of(String.class);
  private static final Stamp FIRST = new Stamp(Newsroom.FIRST_LINEAGE, 0);

  /** Each change is a number of letters to add. */
  private static final Feed<String, String> FILLER =
      Feed.json(
          "words", String.class, String.class, (text, n) -> text + "x".repeat(Integer.parseInt(n)));

  private static final Feed<String, String> UNCHANGING =
      Feed.json("words", String.class, String.class, (text, _) -> text);

  /** Each letter is 2 bytes when it is stored, 4 in a message, and about 50 when it is decoded. */
  record Letters(List<String> all) {
    static Letters of(int count) {
      return new Letters(Collections.nCopies(count, "x"));
    }
  }

  private static final Feed<Letters, String> LETTERS =
      Feed.json("words", Letters.class, String.class, (_, n) -> Letters.of(Integer.parseInt(n)));

  private TimeLimit timeLimit = TimeLimit.NONE;
  private long foldedNanos;
  private boolean isCrawling;
  private Mirror mirror;
  private Watch watch;

  /** This is what another thread finds while the loop is dropping a view and what follows it. */
  @Test
  void aChangeWhoseViewWasDroppedFromTheQueueDoesNotLandOnTheCopyBefore() {
    givenAnEmptyCopyOf(Newsroom.WORDS);

    offer(new Stamp(Newsroom.FIRST_LINEAGE, 1), 0, "b", 0);

    assertThat(watch.next(0)).isNull();
  }

  @Test
  void aFoldThatKeepsAChangeInItsViewDoesNotAlterWhatWatchersAreSentOfThatChange() {
    givenACopyOf(Feed.json("words", int[].class, int[].class, MirrorTest::addInPlace), new int[0]);
    var numbers = Codec.of(int[].class);
    var stamp = new Stamp(new Lineage(0, 0, 0, 0, numbers.schema()), 0);
    mirror.offerView(stamp, Newsroom.FIRST_BUILD, 0, numbers.encode(new int[0]), 0, List.of(), 0);
    var header = new ChangeHeader(numbers.schema());
    byte[] changes =
        new Encoder()
            .bytes(numbers.encode(new int[] {1}, header))
            .bytes(numbers.encode(new int[] {2}, header))
            .toBytes();

    mirror.offerChanges(new Push(TOPIC, stamp, 0, 2, changes), 0);

    assertThat(watch.next(0).bytes())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo("{\"from\":0,\"version\":2,\"changes\":[[1],[2]]}");
  }

  record Board(List<List<String>> lines, Map<String, Integer> counts, Map<String, Integer> names) {
    Board with(Board change) {
      change.lines.getFirst().add("!");
      lines.getFirst().clear();
      lines.addAll(change.lines);
      change.counts.forEach((word, count) -> counts.merge(word, count, Integer::sum));
      change.counts.forEach((word, count) -> names.merge(word, count, Integer::sum));
      return this;
    }
  }

  @Test
  void aFoldMayChangeTheListsAndMapsOfItsViewAndOfItsChange() {
    var boards = Codec.of(Board.class);
    var names = new TreeMap<String, Integer>(String.CASE_INSENSITIVE_ORDER.reversed());
    names.putAll(Map.of("ANN", 1, "Bob", 1));
    givenACopyOf(
        Feed.json("words", Board.class, Board.class, Board::with),
        new Board(List.of(), Map.of(), Map.of()));
    var stamp = new Stamp(new Lineage(0, 0, 0, 0, boards.schema()), 0);
    var view = new Board(List.of(List.of("old")), Map.of("ann", 1), names);
    byte[] encoded = boards.encode(view, Header.INLINE, Integer.MAX_VALUE);
    mirror.offerView(stamp, Newsroom.FIRST_BUILD, 0, encoded, 0, List.of(), 0);
    var change = new Board(List.of(List.of("new")), Map.of("ann", 2), Map.of());
    byte[] changes =
        new Encoder().bytes(boards.encode(change, new ChangeHeader(boards.schema()))).toBytes();

    mirror.offerChanges(new Push(TOPIC, stamp, 0, 1, changes), 0);

    assertThat(new Watch(mirror, 0).next(0).bytes())
        .asString(StandardCharsets.UTF_8)
        .contains("[[],[\"new\",\"!\"]]", "{\"ann\":3}", "{\"Bob\":1,\"ANN\":3}");
  }

  @Test
  void laggardsShareTheChangesThatOneOfThemHasHadDecoded() {
    var encoding = new Encoding(() -> Newsroom.WORDS, TimeLimit.NONE);
    var history = new History();
    history.add(push(FIRST, 0, "old"), 0, 1, 0, 1 << 20);
    history.add(push(FIRST, 1, "new"), 1, 2, 5_000_000_000L, 1 << 20);
    for (int thread = 0; thread < 4; thread++) {
      var _ = history.changesAfter(0, encoding);
    }

    List<Object> forFirst = history.changesAfter(0, encoding).orElseThrow();
    List<Object> forSecond = history.changesAfter(0, encoding).orElseThrow();

    assertThat(forSecond).containsExactly("old", "new");
    assertThat(forSecond.getFirst()).isSameAs(forFirst.getFirst());
  }

  @Test
  void butChangesThatFewWatchersNeedAreNotKeptDecoded() {
    var encoding = new Encoding(() -> Newsroom.WORDS, TimeLimit.NONE);
    var history = new History();
    history.add(push(FIRST, 0, "new"), 0, 1, 0, 1 << 20);

    List<Object> forFirst = history.changesAfter(0, encoding).orElseThrow();

    assertThat(history.changesAfter(0, encoding).orElseThrow().getFirst())
        .isEqualTo("new")
        .isNotSameAs(forFirst.getFirst());
  }

  @Test
  void queuedPushesShareCallsOfTheApplicationButNoCallTakesALongQueue() {
    var foldsByCall = new ArrayList<Integer>();
    Feed<String, String> counted =
        Feed.json(
            "words",
            String.class,
            String.class,
            (_, text) -> {
              foldsByCall.add(foldsByCall.removeLast() + 1);
              return text;
            });
    timeLimit =
        new TimeLimit() {
          @Override
          public <R> R call(ObjectAddress object, String name, Supplier<R> code) {
            foldsByCall.add(0);
            return code.get();
          }

          @Override
          public List<StoppedObject> overdue() {
            return List.of();
          }
        };
    givenAnEmptyCopyOf(counted);

    for (int version = 0; version < 40; version++) {
      offer(FIRST, version, "x", 0);
    }

    assertThat(watch.next(0).version()).isEqualTo(40);
    assertThat(foldsByCall).filteredOn(folds -> folds > 0).containsExactly(16, 16, 8);
  }

  @Test
  void aPassFoldsOnlyForSoLongEvenWithinOnePushAndTheNextGoesOn() {
    givenASlowCopy();
    offerInOnePush(0, 5);
    var pass = new Pass(0);

    assertThat(textOf(watch.next(pass))).isEqualTo("{'from':0,'version':2,'changes':['0','1']}");
    assertThat(watch.next(pass)).isNull();
    assertThat(textOf(watch.next(0))).isEqualTo("{'from':2,'version':4,'changes':['2','3']}");
    assertThat(textOf(new Watch(mirror, 5).next(1_000_000_000)))
        .isEqualTo("{'version':5,'view':'01234'}");
  }

  @Test
  void aCopyThatLosesGroundAsksForTheOwnersViewAndSkipsToIt() {
    givenASlowCopy();
    offerInOnePush(0, 1_000);

    var _ = watch.next(1_000_000_000);
    var _ = watch.next(1_900_000_000);
    assertThat(mirror.isOutrun()).isFalse();
    var _ = watch.next(2_100_000_000);
    assertThat(mirror.isOutrun()).isTrue();
    offerView(1_000, "all", List.of());

    assertThat(textOf(watch.next(0))).isEqualTo("{'version':1000,'view':'all'}");
    assertThat(mirror.isOutrun()).isFalse();
  }

  @Test
  void butNotOneThatGainsGroundAfterAStall() {
    givenASlowCopy();
    for (int second = 0; second < 10; second++) {
      offer(FIRST, second, "x", second * 1_000_000_000L);
    }

    for (int pass = 0; pass < 5; pass++) {
      assertThat(watch.next(10_000_000_000L + pass * 200_000_000L)).isNotNull();
      assertThat(mirror.isOutrun()).isFalse();
    }
  }

  @Test
  void aJoinerIsNotGivenACopyWhoseSuccessorWaitsBehindSlowChanges() {
    givenASlowCopy();
    offerInOnePush(0, 1_000);
    var pass = new Pass(0);
    var _ = watch.next(pass);

    offerView(1_000, "other", List.of());

    assertThat(textOf(new Watch(mirror, 0).next(pass))).endsWith("'view':'other'}");
  }

  @Test
  void slowChangesThatLeadToAViewAreTriedOnlyForASecond() {
    givenASlowCopy();

    offerView(1_000, "all", List.of(pushOf(0, 1_000)));

    assertThat(textOf(watch.next(0))).isEqualTo("{'version':1000,'view':'all'}");
    assertThat(foldedNanos).isEqualTo(1_000_000_000);
  }

  /** Each of these letters takes six bytes as JSON. */
  @Test
  void aWatcherThatHasMissedTooMuchForOneMessageGetsTheWholeViewAndEndsNobodysWatch() {
    givenACopyOf(UNCHANGING, "x".repeat(2 << 20));
    var prompt = new Watch(mirror, 0);
    var _ = prompt.next(0);
    for (int version = 0; version < 12; version++) {
      offer(FIRST, version, "\1".repeat(500_000), 0);
      assertThat(prompt.next(0).version()).isEqualTo(version + 1);
    }

    assertThat(watch.next(1_000_000_000)).isNull();

    assertThat(watch.hasEnded()).isFalse();
    assertThat(textOf(watch.next(1_000_000_000))).startsWith("{'version':12,'view':'x");
    offer(FIRST, 12, "a", 0);
    assertThat(textOf(prompt.next(0))).isEqualTo("{'from':12,'version':13,'changes':['a']}");
  }

  /** Each look at this clock finds a tenth of a second gone. */
  @Test
  void soDoesOneThatHasMissedMoreThanCanBeDecodedInTime() {
    timeLimit = timedBy(() -> foldedNanos += isCrawling ? 100_000_000 : 0);
    givenACopyOf(UNCHANGING, "x".repeat(1 << 20));
    for (int version = 0; version < 30; version++) {
      offer(FIRST, version, "x".repeat(50_000), 0);
    }
    assertThat(watch.needsWholeView(new Pass(0))).isFalse();
    isCrawling = true;

    assertThat(watch.next(1_000_000_000)).isNull();

    assertThat(textOf(watch.next(1_000_000_000))).startsWith("{'version':30,'view':'x");
  }

  @Test
  void watchersWhoWereApartAreUnitedThoughPushesComeWhileTheyAreServed() {
    givenAnEmptyCopyOf(Newsroom.WORDS);
    offer(FIRST, 0, "a", 0);
    var later = new Watch(mirror, 1);
    assertThat(later.next(1_000_000_000).version()).isEqualTo(1);
    var newcomer = new Watch(mirror, 2);
    offer(FIRST, 1, "b", 0);
    var pass = new Pass(2_000_000_000);

    pass.unite(List.of(watch, newcomer, later));
    Watch.Message first = watch.next(pass);
    offer(FIRST, 2, "c", 0);

    assertThat(first.bytes())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo("{\"from\":0,\"version\":2,\"changes\":[\"a\",\"b\"]}");
    assertThat(later.next(pass).bytes())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo("{\"from\":1,\"version\":2,\"changes\":[\"b\"]}");
    assertThat(newcomer.needsWholeView(pass)).isTrue();
  }

  @Test
  void aViewThatGrowsByItsChangesWeighsMoreWhenThoseHaveLeftTheHistory() {
    givenAnEmptyCopyOf(Newsroom.WORDS);

    for (int version = 0; version < 40; version++) {
      offer(FIRST, version, "x".repeat(100_000), 0);
      assertThat(watch.next(0)).isNotNull();
    }

    assertThat(mirror.weightBytes()).isGreaterThan(6_000_000);
  }

  @Test
  void soDoesOneThatSmallChangesMakeLarge() {
    givenAnEmptyCopyOf(FILLER);

    offer(FIRST, 0, "4000000", 2_000_000_000);

    assertThat(watch.next(0)).isNotNull();
    assertThat(mirror.weightBytes()).isGreaterThan(6_000_000);
  }

  @Test
  void aViewThatHasOutgrownAnyMessageEnds() {
    givenAnEmptyCopyOf(FILLER);

    offer(FIRST, 0, "34000000", 2_000_000_000);

    assertThat(watch.next(0)).isNull();
    assertThat(watch.hasEnded()).isTrue();
  }

  @Test
  void aViewThatChangesMuchAndStaysSmallStaysLight() {
    givenAnEmptyCopyOf(Feed.json("words", String.class, String.class, (_, text) -> text));

    for (int version = 0; version < 400; version++) {
      offer(FIRST, version, "x".repeat(100_000), 0);
      assertThat(watch.next(0)).isNotNull();
    }

    assertThat(mirror.weightBytes()).isLessThan(1_500_000);
  }

  @Test
  void aViewThatIsFetchedWeighsWhatItDecodesTo() {
    givenACopyOf(LETTERS, Letters.of(100_000));

    assertThat(mirror.weightBytes()).isGreaterThan(4_800_000);
  }

  @Test
  void soDoesOneThatItsChangesHaveMade() {
    givenACopyOf(LETTERS, Letters.of(0));

    offer(FIRST, 0, "100000", 2_000_000_000);

    assertThat(watch.next(0)).isNotNull();
    assertThat(mirror.weightBytes()).isGreaterThan(4_800_000);
  }

  @Test
  void andSoDoesAnArrayOfSmallNumbers() {
    givenACopyOf(
        Feed.json("words", long[].class, String.class, (all, _) -> all), new long[500_000]);

    assertThat(mirror.weightBytes()).isGreaterThan(4_000_000);
  }

  @Test
  void aViewWhoseMessageIsFarLargerThanItselfWeighsThatMessage() {
    givenACopyOf(
        Feed.binary(
            "words",
            String.class,
            String.class,
            n -> new JsonCopy<>("x".repeat(Integer.parseInt(n)), String::concat)),
        "4000000");

    assertThat(mirror.weightBytes()).isGreaterThan(6_000_000);
  }

  private static int[] addInPlace(int[] total, int[] change) {
    if (total.length == 0) {
      return change;
    }
    total[0] += change[0];
    return total;
  }

  /** Each fold takes a tenth of a second. */
  private void givenASlowCopy() {
    timeLimit = timedBy(() -> foldedNanos);
    givenAnEmptyCopyOf(
        Feed.json(
            "words",
            String.class,
            String.class,
            (text, word) -> {
              foldedNanos += 100_000_000;
              return text + word;
            }));
  }

  private static TimeLimit timedBy(LongSupplier clock) {
    return new TimeLimit() {
      @Override
      public <R> R call(ObjectAddress object, String name, Supplier<R> code) {
        return code.get();
      }

      @Override
      public long nanos() {
        return clock.getAsLong();
      }

      @Override
      public List<StoppedObject> overdue() {
        return List.of();
      }
    };
  }

  private void offerView(long version, String view, List<Push> changes) {
    mirror.offerView(FIRST, Newsroom.FIRST_BUILD, version, TEXT.encode(view), 0, changes, 0);
  }

  private void offerInOnePush(int from, int through) {
    assertThat(mirror.offerChanges(pushOf(from, through), 0)).isTrue();
  }

  private static Push pushOf(int from, int through) {
    var changes = new Encoder();
    var header = new ChangeHeader(FIRST.lineage().changes());
    IntStream.range(from, through).forEach(it -> changes.bytes(TEXT.encode("" + it, header)));
    return new Push(TOPIC, FIRST, from, through, changes.toBytes());
  }

  private static String textOf(Watch.Message message) {
    return new String(message.bytes(), StandardCharsets.UTF_8).replace('"', '\'');
  }

  private void givenAnEmptyCopyOf(Feed<String, String> feed) {
    givenACopyOf(feed, "");
  }

  private <V> void givenACopyOf(Feed<V, ?> feed, V view) {
    mirror = new Mirror(TOPIC, new Encoding(() -> feed, timeLimit), 0);
    watch = new Watch(mirror, 0);
    mirror.offerView(
        FIRST, Newsroom.FIRST_BUILD, 0, Codec.of(feed.viewType()).encode(view), 0, List.of(), 0);
    assertThat(watch.next(0)).isNotNull();
  }

  private void offer(Stamp stamp, long from, String change, long nowNanos) {
    assertThat(mirror.offerChanges(push(stamp, from, change), nowNanos)).isTrue();
  }

  private static Push push(Stamp stamp, long from, String change) {
    byte[] bytes = TEXT.encode(change, new ChangeHeader(stamp.lineage().changes()));
    return new Push(TOPIC, stamp, from, from + 1, new Encoder().bytes(bytes).toBytes());
  }
}
