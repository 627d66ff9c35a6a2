package dev.holdfast.runtime.serving.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Feed;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.serving.feed.Newsroom.Reader;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay's copy has the owner's version, and yet may not be the object's view. */
class StaleCopiesTest {
  private static final String LARGE = "x".repeat(RecentChanges.VIEW_BYTES_MIN);

  private final Newsroom room = new Newsroom();

  @Test
  void afterAnUpgradeAndAfterARollbackJoinersGetTheViewOfTheOwnersCode() {
    room.write("a");
    watching();

    room.upgrade(2, words -> words.toUpperCase(Locale.ROOT));
    assertThat(firstMessage()).isEqualTo("{'version':1,'view':'A'}");

    room.upgrade(Newsroom.FIRST_BUILD, words -> words);
    assertThat(firstMessage()).isEqualTo("{'version':1,'view':'a'}");
  }

  @Test
  void afterAnUpgradeThoseWhoWereWatchingGetTheNewView() {
    room.write("a");
    Reader reader = watching();

    room.upgrade(2, words -> words.toUpperCase(Locale.ROOT));
    room.run(1_100);

    assertThat(reader.read()).isEqualTo("{'version':1,'view':'A'}");
    assertThat(reader.read()).isNull();
  }

  @Test
  void aRelayWithOtherCodeThanTheOwnersShowsOnlyViewsThatTheOwnerMade() {
    room.upgrade(2, words -> words.toUpperCase(Locale.ROOT));
    Reader reader = watching();
    write("a");
    assertThat(nextMessage(reader)).isEqualTo("{'version':1,'view':'A'}");

    Reader joiner = room.join();
    room.run(30);
    write("b");

    assertThat(joiner.read()).isIn("{'version':1,'view':'A'}", "{'version':2,'view':'AB'}");
    assertThat(nextMessage(reader)).isEqualTo("{'version':2,'view':'AB'}");
  }

  /** Expected to fail. Other settings make another build, though this feed's code reads none. */
  @Test
  void aRelayWithOtherSettingsThanTheOwnersFoldsItsPushes() {
    room.upgrade(2, words -> words);
    Reader reader = watching();

    write("a");

    assertThat(reader.read()).as("the known bug is gone").isNull();
    Assumptions.abort("known bug: journal/bugs/other-settings-get-no-pushes.md");
  }

  @Test
  void norDoesItShowAJsonFeedsChangesThatPassThroughAnotherView() {
    room.upgrade(2, words -> words.toUpperCase(Locale.ROOT));
    Reader reader = watching();
    room.write("b");
    room.erase();

    assertThat(nextMessage(reader)).isEqualTo("{'version':2,'view':''}");
  }

  /** The watchers of a binary feed are still spared the whole of it. */
  @ParameterizedTest(name = "binary: {0}, so watchers never get {1}")
  @CsvSource({"true,view", "false,changes"})
  void suchARelayFetchesALargeViewOnlyOnceASecond(boolean isBinary, String never) {
    room.write("x".repeat(1_000_000));
    room.upgrade(2, words -> words);
    Feed<String, String> binary =
        Feed.binary(
            "words", String.class, String.class, view -> new JsonCopy<>(view, String::concat));
    var reader = room.new Reader();
    room.relay.watch(Newsroom.OBJECT, () -> isBinary ? binary : Newsroom.WORDS, reader);
    room.run(30);
    assertThat(reader.read()).contains("'view'");

    for (int i = 0; i < 300; i++) {
      write("a");
      assertThat(String.valueOf(reader.read())).doesNotContain(never);
    }

    assertThat(room.viewsSent).isBetween(3, 5);
    assertThat(reader.seen).isGreaterThan(190);
  }

  @Test
  void whatACopyHoldsAndDoesNotShowIsReplacedToo() {
    room.write("a");
    var reader = room.new Reader();
    Feed<?, ?> shy = Feed.binary("words", String.class, String.class, Shy::new);
    room.relay.watch(Newsroom.OBJECT, () -> shy, reader);
    room.run(30);
    assertThat(reader.read()).isEqualTo("nothing");

    room.writeUnpublished("b");
    room.run(1_100);
    assertThat(reader.read()).isNull();
    write("!");

    assertThat(reader.read()).isEqualTo("ab!");
  }

  @ParameterizedTest(name = "published: {0}")
  @ValueSource(booleans = {false, true})
  void noChangeFromAfterAWithdrawalIsShown(boolean published) {
    Reader reader = watching();
    withdraw(published);

    for (int i = 0; i < 5; i++) {
      write("secret");
      assertThat(String.valueOf(reader.read())).doesNotContain("secret");
    }

    assertThat(reader.watch.hasEnded()).isTrue();
  }

  @Test
  void anUpgradeWithAChangeUnderWayCostsWatchersOneWholeView() {
    room.write(LARGE);
    Reader reader = watching();
    room.write("a");

    room.upgrade(2, words -> words);
    room.run(1_100);
    assertThat(reader.read()).isEqualTo("{'version':2,'view':'" + LARGE + "a'}");

    write("b");
    room.run(1_500);
    assertThat(room.viewsSent).isEqualTo(3);
    assertThat(reader.read()).isEqualTo("{'from':2,'version':3,'changes':['b']}");
  }

  @ParameterizedTest(name = "published: {0}")
  @ValueSource(booleans = {false, true})
  void aWithdrawnViewIsGivenToNobody(boolean published) {
    Reader reader = watching();
    withdraw(published);

    Reader late = room.join();
    room.run(30);

    assertThat(late.refusal).isEqualTo(ObjectFeed.NOTHING_TO_WATCH);
    assertThat(reader.watch.hasEnded()).isTrue();
  }

  @ParameterizedTest(name = "published: {0}")
  @ValueSource(booleans = {false, true})
  void theWatchersOfAWithdrawnViewAreSentAwayThoughNobodyJoins(boolean published) {
    Reader reader = watching();
    withdraw(published);

    room.run(1_100);

    assertThat(reader.watch.hasEnded()).isTrue();
  }

  @Test
  void aViewThatChangesWithoutAPublishReachesJoinersAtOnceAndWatchersToo() {
    Reader reader = watching();
    room.writeUnpublished("a");
    write("b");

    assertThat(nextMessage(reader)).isEqualTo("{'version':1,'view':'ab'}");
    assertThat(firstMessage()).isEqualTo("{'version':1,'view':'ab'}");
  }

  @Test
  void aWriteOrAnUpgradeThatLeavesAQuietViewAsItWasCostsWatchersNothing() {
    Reader reader = watching();
    room.writeUnpublished("");
    room.run(1_100);
    room.upgrade(2, words -> words);
    room.run(1_100);
    assertThat(reader.read()).isNull();

    write("a");

    assertThat(nextMessage(reader)).isEqualTo("{'from':0,'version':1,'changes':['a']}");
  }

  @Test
  void aChangeRightAfterAWriteThatWasNotPublishedComesAsAWholeView() {
    Reader reader = watching();
    room.writeUnpublished("");
    write("a");
    room.run(1_100);

    assertThat(reader.read()).isEqualTo("{'version':1,'view':'a'}");
  }

  @Test
  void watchersAtOneVersionOfTwoViewsShareNoMessage() {
    Reader before = watching();
    room.writeUnpublished("a");
    Reader after = watching();
    write("b");
    var pass = new Pass(room.nanos());

    after.watch.next(pass);

    assertThat(before.watch.next(pass).bytes()).asString().contains("\"view\":\"ab\"");
  }

  @Test
  void afterALossTheSameVersionDoesNotPassForTheSameView() {
    Reader reader = watching();
    write("lost");
    reader.read();
    room.loseEverything();
    room.write("kept");

    assertThat(firstMessage()).isEqualTo("{'version':1,'view':'kept'}");
    assertThat(reader.read()).isEqualTo("{'version':1,'view':'kept'}");
  }

  @Test
  void changesFromAfterALossAreNotLaidOverAViewFromBeforeIt() {
    room.write(LARGE);
    Reader reader = watching();
    room.loseEverything();
    room.write(LARGE.replace('x', 'y'));
    room.watchElsewhere();
    room.write("a");

    room.run(1_100);

    assertThat(reader.read()).startsWith("{'version':2,'view':'yyy").endsWith("ya'}");
  }

  @Test
  void aPushFromBeforeALossThatArrivesLateIsIgnored() {
    watching();
    room.write("lost");
    room.openGate();
    room.tick();
    byte[] late = room.inFlight.removeFirst();
    room.loseEverything();
    Reader reader = watching();

    room.relay.onFrame(late);

    assertThat(reader.read()).isNull();
  }

  @Test
  void watchersAreSentAwayOnceTheOwnersCodeCannotMakeTheView() {
    Reader reader = watching();
    room.join();
    room.tick();

    room.probes.remove().reply().accept(Problems.HANDLER_FAILED);

    assertThat(reader.watch.hasEnded()).isTrue();
  }

  @Test
  void aDearViewIsMadeOnlyNowAndThenForJoinersAndStillNoneGetsInOnceItIsWithdrawn() {
    room.viewNanos = 4_000_000;
    room.tellCheaplyWhetherTheViewExists();
    watching();
    Reader first = room.join();
    for (int i = 0; i < 30; i++) {
      room.join();
      write("a");
    }
    assertThat(first.watch).isNotNull();
    assertThat(room.viewsRead).isLessThanOrEqualTo(3);

    withdraw(true);
    Reader late = room.join();
    room.run(300);

    assertThat(late.refusal).isEqualTo(ObjectFeed.NOTHING_TO_WATCH);
  }

  @Test
  void aRelayThatMissedACanaryDoesNotFoldItsChanges() {
    room.write(LARGE);
    Reader reader = watching();
    room.upgrade(2, words -> words);
    room.watchElsewhere();
    room.write("a", "the canary's way to say a");
    room.upgrade(Newsroom.FIRST_BUILD, words -> words);

    assertThat(firstMessage()).endsWith("xa'}");
    assertThat(reader.read()).endsWith("xa'}");
  }

  @ParameterizedTest(name = "written before: {0}")
  @ValueSource(booleans = {false, true})
  void aRelayThatMissedACanaryWithoutTheFeedGetsWhatItWrote(boolean writtenBefore) {
    if (writtenBefore) {
      room.write("");
    }
    watching();
    room.upgrade(2, words -> words);
    room.writeWithoutFeed("a");
    room.upgrade(Newsroom.FIRST_BUILD, words -> words);

    assertThat(firstMessage()).endsWith("'view':'a'}");
  }

  @Test
  void aRelayGetsWhatWasWrittenUnderASecretThatWasChangedBack() {
    room.write("x");
    room.upgrade(2, words -> words);
    room.write("y");
    room.changeSecret(Newsroom.FIRST_BUILD);
    room.write("z");
    watching();
    room.changeSecret(2);
    room.writeWithoutFeed("a");
    room.changeSecret(Newsroom.FIRST_BUILD);

    assertThat(firstMessage()).endsWith("'view':'xyza'}");
  }

  @ParameterizedTest(name = "the other build stamped it last: {0}")
  @ValueSource(booleans = {false, true})
  void andSoItDoesIfTheWatchedBuildHasNeverWritten(boolean isStamped) {
    room.changeSecret(2);
    room.write("x");
    room.changeSecret(Newsroom.FIRST_BUILD);
    if (!isStamped) {
      room.forgetStamps();
    }
    watching();
    room.changeSecret(2);
    room.writeWithoutFeed("a");
    room.changeSecret(Newsroom.FIRST_BUILD);

    assertThat(firstMessage()).endsWith("'view':'xa'}");
  }

  @Test
  void aTakeoverBetweenEqualJarsCostsNoView() {
    room.write(LARGE);
    Reader reader = watching();
    room.write("a");
    room.takeOver();
    room.run(1_100);

    assertThat(reader.read()).isEqualTo("{'from':1,'version':2,'changes':['a']}");
    assertThat(room.viewsSent).isEqualTo(1);
  }

  @Test
  void aNewInstanceStillNoticesAPublishedWithdrawal() {
    Reader reader = watching();
    room.discardInstance();
    withdraw(true);
    write("secret");

    assertThat(String.valueOf(reader.read())).doesNotContain("secret");
  }

  @Test
  void soDoesAnOwnerWhoseViewWasSlowOnlyTheFirstTime() {
    room.viewNanos = 20_000_000;
    Reader reader = watching();
    room.viewNanos = 10_000;
    withdraw(true);
    write("secret");

    assertThat(String.valueOf(reader.read())).doesNotContain("secret");
  }

  @ParameterizedTest(name = "withdrawal published: {0}, reopening published: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void changesMadeWhileWithdrawnAreNotShownOnceTheViewIsBack(boolean closing, boolean opening) {
    room.write("x".repeat(1_000_000));
    Reader reader = watching();
    room.writeUnpublished("");
    room.run(1_100); // The relay fetches the view, and must then wait a second for the next.
    withdraw(closing);
    reader.read();
    room.write("secret");
    room.exists = true;
    if (opening) {
      room.write("");
    } else {
      room.writeUnpublished("");
    }
    room.run(2_200);

    assertThat(reader.read()).contains("'view'").doesNotContain("changes");
  }

  @Test
  void changesAreNotShownOnAnOlderViewThoughTheyEndAtTheOwnersView() {
    Reader reader = watching();
    room.writeUnpublished("a");
    room.write("b");
    room.erase();
    room.run(50);

    assertThat(reader.read()).isEqualTo("{'version':2,'view':''}");
  }

  @Test
  void norAreTheyShownOnTheViewOfTheCodeBeforeAnUpgrade() {
    Reader reader = watchingWhileChangesAreStored();
    room.upgrade(2, words -> words.toUpperCase(Locale.ROOT));
    room.write("b");
    room.erase();
    room.run(1_100);

    assertThat(reader.read()).isEqualTo("{'version':4,'view':''}");
  }

  @Test
  void norWhenTheirOwnViewWasDroppedFromTheQueueBecauseNobodyWasReading() {
    room.upgrade(2, words -> words);
    Reader reader = watching();
    room.writeUnpublished("a");
    room.run(1_100);
    room.write("b");
    room.erase();
    room.run(50);

    assertThat(reader.read()).isEqualTo("{'version':2,'view':''}");
  }

  @Test
  void changesMadeWhileWithdrawnAreNotShownByANewOwnerThatKnewOfNoRelay() {
    Reader reader = watchingWhileChangesAreStored();
    room.takeOver();

    publishASecretWhileWithdrawn();
    room.run(1_100);

    assertThat(reader.read()).startsWith("{'version':5,'view':");
  }

  @Test
  void norToARelayThatWasPausedUntilItsLeaseLapsed() {
    Reader reader = watchingWhileChangesAreStored();
    for (int millis = 0; millis < 6_000; millis += 10) {
      room.tick();
    }

    publishASecretWhileWithdrawn();
    room.run(1_100);

    assertThat(reader.read()).startsWith("{'version':5,'view':");
  }

  @Test
  void norToARelayWhoseFirstProbeWasStillBehindTheGateWhenTheInstanceWasDiscarded() {
    Reader reader = room.join();
    room.tick();
    room.runProbes();
    room.discardInstance();

    publishASecretWhileWithdrawn();
    room.openGate();
    assertThat(reader.read()).isEqualTo("{'version':0,'view':''}");
    room.run(1_100);

    assertThat(reader.read()).startsWith("{'version':3,'view':");
  }

  @ParameterizedTest(name = "the view takes {0} ns")
  @ValueSource(longs = {20_000, 3_000_000})
  void noChangeFromAfterAWithdrawalIsShownHoweverBusyTheFeedAndDearItsView(long viewNanos) {
    room.viewNanos = viewNanos;
    Reader reader = watching();
    for (int i = 0; i < 1_000; i++) {
      room.write("a");
    }
    room.exists = false;
    room.write("closed");
    room.write("secret");

    room.openGate();
    room.tick();
    room.deliver();

    assertThat(reader.read()).endsWith("'closed']}");
  }

  @Test
  void changesMadeWhileADearViewWasWithdrawnAreNotReplayedThoughTheyLeftNoTrace() {
    room.viewNanos = 3_000_000;
    Reader reader = watching();
    write("a");
    write("b");
    reader.read();
    withdraw(false);
    room.write("secret");
    room.exists = true;
    room.erase();
    room.run(50);

    assertThat(reader.read()).isEqualTo("{'version':4,'view':''}");
  }

  @Test
  void aViewThatWasSlowOnceHoldsUpNeitherWatchersNorJoiners() {
    Reader reader = watching();
    room.viewNanos = 2_500_000_000L;
    room.writeUnpublished("a");
    while (room.viewsSent < 2) {
      room.run(10);
    }
    room.viewNanos = 0;
    Reader joiner = room.join();

    room.run(2_100);
    assertThat(joiner.watch).isNotNull();
    room.run(4_000);
    reader.read();
    write("b");

    assertThat(reader.read()).endsWith("['b']}");
  }

  @Test
  void aFeedThatNobodyWatchesNeverMakesItsView() {
    write(LARGE);
    write("a");

    assertThat(room.viewsRead).isZero();
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aChangeThatDoesNotMatchItsTurnGivesNoWatcherAWrongView() {
    watching();
    room.write("done", "said");
    room.run(10_000);

    assertThat(firstMessage()).as("the known bug is gone").contains("'view':'said'");
    Assumptions.abort("known bug: journal/bugs/a-change-that-belies-its-turn.md");
  }

  private Reader watchingWhileChangesAreStored() {
    room.write(LARGE);
    Reader reader = watching();
    write("a");
    assertThat(reader.read()).contains("'changes'");
    return reader;
  }

  private void publishASecretWhileWithdrawn() {
    room.exists = false;
    room.write("closed");
    room.write("secret");
    room.exists = true;
    room.write("open");
  }

  private void withdraw(boolean published) {
    room.exists = false;
    if (published) {
      write("closed");
    } else {
      room.writeUnpublished("");
    }
  }

  private String nextMessage(Reader reader) {
    String message = reader.read();
    for (int millis = 0; message == null && millis < 50; millis += 10) {
      room.run(10);
      message = reader.read();
    }
    return message;
  }

  private String firstMessage() {
    Reader reader = room.join();
    room.run(50);
    return reader.read();
  }

  private Reader watching() {
    Reader reader = room.join();
    room.run(30);
    assertThat(reader.read()).contains("'view'");
    return reader;
  }

  private void write(String word) {
    room.write(word);
    room.run(10);
  }

  /** Shows the words only once they end in an exclamation mark. */
  private static final class Shy implements Feed.Copy<String> {
    private String words;

    Shy(String words) {
      this.words = words;
    }

    @Override
    public void apply(String word) {
      words += word;
    }

    @Override
    public byte[] encodeWhole(long version) {
      return (words.endsWith("!") ? words : "nothing").getBytes(UTF_8);
    }

    @Override
    public byte[] encodeChanges(long from, long version, List<String> changes) {
      return encodeWhole(version);
    }
  }
}
