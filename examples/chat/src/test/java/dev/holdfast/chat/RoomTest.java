package dev.holdfast.chat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.chat.Room.Activity;
import dev.holdfast.chat.Room.Input;
import dev.holdfast.chat.Room.Line;
import dev.holdfast.chat.Room.Notice;
import dev.holdfast.chat.Room.Saying;
import dev.holdfast.chat.Room.Screen;
import dev.holdfast.testkit.TestCluster;
import dev.holdfast.testkit.TestSocket;
import dev.holdfast.testkit.Watcher;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RoomTest {
  @RegisterExtension final TestCluster cluster = TestCluster.of(new Chat());

  @Test
  void aWatcherHearsWhatIsSaidAfterACrash() {
    say("before");
    Watcher watcher = cluster.watch("/rooms/lobby/watch");
    assertThat(watcher.next()).contains("\"view\"", "before");

    cluster.crashOwner();
    say("after");

    String heard = watcher.next();
    assertThat(heard.contains("after") ? heard : watcher.next()).contains("after");
  }

  @Test
  void guestsSeeEachOtherComeTypeSpeakAndGo() {
    TestSocket ann = cluster.connect("/rooms/lobby/live?name=ann");
    TestSocket bob = cluster.connect("/rooms/lobby/live?name=bob");
    for (TestSocket guest : List.of(ann, bob)) {
      assertThat(guest.next(Notice.class)).isEqualTo(new Notice("ann", Activity.HERE));
      assertThat(guest.next(Notice.class)).isEqualTo(new Notice("bob", Activity.HERE));
    }
    bob.send("{}");
    assertThat(ann.next(Notice.class)).isEqualTo(new Notice("bob", Activity.TYPING));

    bob.send(new Input("hello"));
    cluster.crashOwner();
    bob.close();

    assertThat(ann.next(Line.class).text()).isEqualTo("hello");
    assertThat(ann.next(Notice.class)).isEqualTo(new Notice("bob", Activity.GONE));
  }

  @Test
  void aNewcomerSeesTheLastScreenAndCanPageThroughTheRest() {
    for (int i = 1; i <= 60; i++) {
      say("<" + i + ">");
    }

    assertThat(cluster.watch("/rooms/lobby/watch").next())
        .contains("<11>", "<60>")
        .doesNotContain("<10>");
    assertThat(cluster.get("/rooms/lobby/lines?after=58").as(Screen.class).lines())
        .extracting(Line::text)
        .containsExactly("<59>", "<60>");
  }

  @Test
  void aRoomGoesAfterAMonthOfSilence() {
    say("anyone?");
    cluster.advance(Duration.ofDays(29));
    say("anyone at all?");
    cluster.advance(Duration.ofDays(29));
    assertThat(cluster.get("/rooms").body()).contains("lobby");

    cluster.advance(Duration.ofDays(2));

    assertThat(cluster.get("/rooms").body()).doesNotContain("lobby");
  }

  @Test
  void closingARoomSendsItsWatchersAway() {
    say("goodbye");
    Watcher watcher = cluster.watch("/rooms/lobby/watch");
    watcher.next();

    cluster.delete("/rooms/lobby");
    cluster.advance(Duration.ofSeconds(3));

    assertThat(watcher.hasEnded()).isTrue();
  }

  @Test
  void aWatcherOfARoomThatIsClosedAndReopenedSeesOnlyTheNewOne() {
    say("old");
    Watcher watcher = cluster.watch("/rooms/lobby/watch");
    watcher.next();

    cluster.delete("/rooms/lobby");

    assertThat(say("new").number()).isEqualTo(1);
    assertThat(watcher.next()).contains("\"view\"", "new").doesNotContain("old");
  }

  private Line say(String text) {
    return cluster.post("/rooms/lobby/lines", new Saying("guest", text)).as(Line.class);
  }
}
