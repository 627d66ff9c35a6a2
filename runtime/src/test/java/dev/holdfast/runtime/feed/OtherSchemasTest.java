package dev.holdfast.runtime.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Feed;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.codec.Codec;
import dev.holdfast.runtime.feed.Newsroom.Reader;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The relay's jar and the owner's give a feed's records different components. */
class OtherSchemasTest {
  record Plain(long sold) {}

  record Priced(long sold, long price) {}

  record PlainHall(List<Plain> blocks) {}

  record PricedHall(List<Priced> blocks) {}

  private static final Stamp STAMP =
      new Stamp(new Lineage(2, 1, 0, 0, Codec.of(Plain.class).schema()), 0);

  private final Newsroom room = new Newsroom();

  @Test
  void aRelayRefusesAViewThatLacksAComponentOfItsOwn() {
    Reader reader = join(Priced.class, Plain.class);

    answer(0, Codec.of(Plain.class).encode(new Plain(1)), null);

    assertThat(reader.refusal).isEqualTo(Problems.UNAVAILABLE);
  }

  @Test
  void soItDoesIfTheComponentLiesDeeper() {
    Reader reader = join(PricedHall.class, Plain.class);

    answer(0, Codec.of(PlainHall.class).encode(new PlainHall(List.of(new Plain(1)))), null);

    assertThat(reader.refusal).isEqualTo(Problems.UNAVAILABLE);
  }

  @Test
  void itsWatchersAreSentAwayWhenTheObjectMovesToSuchAnOwner() {
    Reader reader = join(Priced.class, Plain.class);
    answer(0, Codec.of(Priced.class).encode(new Priced(1, 500)), null);
    assertThat(reader.read()).contains("500");

    answer(0, Codec.of(Plain.class).encode(new Plain(1)), null);

    assertThat(reader.read()).isNull();
    assertThat(reader.watch.hasEnded()).isTrue();
  }

  @Test
  void aRelayShowsTheComponentsThatItKnowsOfAViewThatHasMore() {
    Reader reader = join(Plain.class, Plain.class);

    answer(0, Codec.of(Priced.class).encode(new Priced(1, 500)), null);

    assertThat(reader.read()).isEqualTo("{'version':0,'view':{'sold':1}}");
  }

  @Test
  void aChangeThatLacksAComponentComesAsAWholeView() {
    byte[] view = Codec.of(Plain.class).encode(new Plain(1));
    Reader reader = join(Plain.class, Priced.class);
    answer(0, view, null);
    reader.read();
    var header = new ChangeHeader(STAMP.lineage().changes());
    byte[] change = Codec.of(Plain.class).encode(new Plain(0), header);
    var topic = new Topic(Newsroom.OBJECT, "board");

    answer(1, view, new Push(topic, STAMP, 0, 1, new Encoder().bytes(change).toBytes()));

    assertThat(reader.read()).isEqualTo("{'version':1,'view':{'sold':1}}");
  }

  private <V, C> Reader join(Class<V> view, Class<C> change) {
    Reader reader = room.new Reader();
    room.relay.watch(Newsroom.OBJECT, Feed.json("board", view, change, (it, _) -> it), reader);
    return reader;
  }

  private void answer(long version, byte[] view, @Nullable Push changes) {
    while (room.probes.isEmpty()) {
      room.tick();
    }
    var answer = new Probe.Answer(STAMP, version, 0, changes, view);
    room.probes.remove().reply().accept(answer.toResponse());
  }
}
