package dev.holdfast.runtime.serving.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Feed;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReloadedFeedTest {
  private final Newsroom room = new Newsroom();
  private Feed<?, ?> newest = load("old");
  private String reloadAt = "";

  @ParameterizedTest
  @ValueSource(strings = {"rest", "apply", "encode"})
  void aWatcherStaysThroughAReloadAndIsShownNothingMoreByTheOldCode(String moment) {
    var reader = room.new Reader();
    room.relay.watch(Newsroom.OBJECT, () -> newest, reader);
    room.run(30);
    assertThat(reader.read()).isEqualTo("old view 0");

    reloadAt = moment;
    reach("rest");
    room.write("a");
    room.run(30);

    assertThat(reader.read()).isIn(null, "new view 1");
    room.write("b");
    room.run(300);
    assertThat(reader.read()).isIn("new view 2", "new changes [b]");
    room.write("c");
    room.run(30);
    assertThat(reader.read()).isEqualTo("new changes [c]");
  }

  private void reach(String moment) {
    if (moment.equals(reloadAt)) {
      reloadAt = "";
      newest = load("new");
    }
  }

  private Feed<?, ?> load(String name) {
    return Feed.binary("words", String.class, String.class, _ -> new NamedCopy(name));
  }

  private final class NamedCopy implements Feed.Copy<String> {
    private final String load;

    NamedCopy(String load) {
      this.load = load;
    }

    @Override
    public void apply(String change) {
      reach("apply");
    }

    @Override
    public byte[] encodeWhole(long version) {
      return (load + " view " + version).getBytes(UTF_8);
    }

    @Override
    public byte[] encodeChanges(long from, long version, List<String> changes) {
      reach("encode");
      return (load + " changes " + changes).getBytes(UTF_8);
    }
  }
}
