package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Publisher;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.Rig;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Earlier builds stored a feed's parts with no mark. Each jar here also has an empty cell. */
class UnmarkedFeedsTest {
  private static final Feed<String, String> NEWS =
      Feed.json("news", String.class, String.class, (_, next) -> next);

  private final Rig rig = new Rig();
  private Counter count;
  private Publisher<String> news;

  @Test
  void aFeedThatIsStillDeclaredKeepsItsParts() {
    storeUnmarked(false);

    assertThat(statusUnder(this::declareFeed)).isEqualTo(200);
    assertThat(statusUnder(_ -> {})).as("it has its mark now").isEqualTo(200);
  }

  @Test
  void oneThatHasPublishedMayBeDropped() {
    storeUnmarked(true);

    assertThat(statusUnder(_ -> {})).isEqualTo(200);
  }

  @Test
  void anyOtherMayHaveBeenARenamedCell() {
    storeUnmarked(false);

    assertThat(statusUnder(_ -> {})).isEqualTo(503);
  }

  private void storeUnmarked(boolean publishes) {
    rig.isStateChecked = false;
    assertThat(statusUnder(this::declareFeed)).isEqualTo(200);
    if (publishes) {
      assertThat(rig.turn("x", _ -> news.publish("a")).status).isEqualTo(200);
    }
    var object = new ObjectAddress("thing", "x");
    Key mark = Layout.qualify(object, Layout.CELLS.name("news" + StateNames.FEED_MARK));
    assertThat(rig.store.count(mark)).isOne();
    rig.store.delete(mark.bytes());
    rig.store.revertToFirstFormat(object);
  }

  private void declareFeed(Context self) {
    news = self.publisher(NEWS, Optional::empty);
  }

  private int statusUnder(Consumer<Context> jar) {
    rig.declarations =
        self -> {
          count = self.counter("tally");
          self.counter("unused");
          jar.accept(self);
        };
    rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
    return rig.turn("x", _ -> count.next()).status;
  }
}
