package dev.holdfast.runtime.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.feed.Newsroom.Reader;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
  void whatARelayFoldsWithOtherCodeThanTheOwnersIsComparedWithTheOwnersView() {
    room.upgrade(2, words -> words.toUpperCase(Locale.ROOT));
    Reader reader = watching();
    write("a");
    reader.read();

    assertThat(firstMessage()).isEqualTo("{'version':1,'view':'A'}");
    assertThat(reader.read()).isEqualTo("{'version':1,'view':'A'}");
  }

  @Test
  void anUpgradeThatLeavesALargeViewAsItWasCostsItsWatchersNoWholeView() {
    room.write(LARGE);
    Reader reader = watching();
    room.write("a");

    room.upgrade(2, words -> words);
    room.run(1_100);
    assertThat(reader.read()).isEqualTo("{'from':1,'version':2,'changes':['a']}");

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
    assertThat(reader.read()).isEqualTo("{'from':0,'version':1,'changes':['b']}");

    assertThat(firstMessage()).isEqualTo("{'version':1,'view':'ab'}");
    assertThat(reader.read()).isEqualTo("{'version':1,'view':'ab'}");
  }

  @Test
  void aWriteThatLeavesTheViewAsItWasCostsWatchersNothing() {
    Reader reader = watching();
    room.writeUnpublished("");
    write("a");
    room.run(1_100);

    assertThat(reader.read()).isEqualTo("{'from':0,'version':1,'changes':['a']}");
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

  private void withdraw(boolean published) {
    room.exists = false;
    if (published) {
      write("closed");
    } else {
      room.writeUnpublished("");
    }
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
}
