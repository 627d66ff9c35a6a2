package dev.holdfast.runtime.serving.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Feed;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Views that are small on the wire, and large in memory. */
class HeavyViewsTest {
  private record Letters(List<String> all) {}

  private static final Feed<Letters, String> LETTERS =
      Feed.json("letters", Letters.class, String.class, (view, _) -> view);

  private final Newsroom room = new Newsroom();

  /** Each is 10 KB as it is sent, and nearly a third of the relay's room once it is decoded. */
  @Test
  void aRelayTakesOnNoMoreThanItHasRoomToDecode() {
    var view = new Letters(Collections.nCopies(5_000, "a"));
    var feed =
        new ObjectFeed<>(
            Newsroom.OBJECT,
            LETTERS,
            ViewSource.of(() -> Optional.of(view)),
            Newsroom.FIRST_LINEAGE,
            Newsroom.nothingStored(),
            _ -> {},
            room.relay.subscribers(),
            room);
    var readers = IntStream.range(0, 20).mapToObj(this::join).toList();

    room.tick();
    room.probes.forEach(asked -> asked.reply().accept(feed.answer(asked.probe(), 0)));

    assertThat(readers.subList(0, 4)).allMatch(reader -> reader.watch != null);
    assertThat(readers.subList(4, 20))
        .allMatch(reader -> Problems.OVERLOADED.equals(reader.refusal));
  }

  private Newsroom.Reader join(int page) {
    var reader = room.new Reader();
    room.relay.watch(new ObjectAddress("page", "p" + page), () -> LETTERS, reader);
    return reader;
  }
}
