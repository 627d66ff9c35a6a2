package dev.holdfast.runtime.serving.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Feed;
import dev.holdfast.codec.Codec;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.feed.Newsroom.Reader;
import java.util.List;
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

    answer(0, Codec.of(Plain.class).encode(new Plain(1)));

    assertThat(reader.refusal).isEqualTo(Problems.UNAVAILABLE);
  }

  @Test
  void soItDoesIfTheComponentLiesDeeper() {
    Reader reader = join(PricedHall.class, Plain.class);

    answer(0, Codec.of(PlainHall.class).encode(new PlainHall(List.of(new Plain(1)))));

    assertThat(reader.refusal).isEqualTo(Problems.UNAVAILABLE);
  }

  @Test
  void itsWatchersAreSentAwayWhenTheObjectMovesToSuchAnOwner() {
    Reader reader = join(Priced.class, Plain.class);
    answer(0, Codec.of(Priced.class).encode(new Priced(1, 500)));
    assertThat(reader.read()).contains("500");

    answer(0, Codec.of(Plain.class).encode(new Plain(1)));

    assertThat(reader.read()).isNull();
    assertThat(reader.watch.hasEnded()).isTrue();
  }

  @Test
  void soTheyAreWhenItMovesToOneThatCannotReadWhatTheViewIsMadeOf() {
    Reader reader = join(Priced.class, Plain.class);
    answer(0, Codec.of(Priced.class).encode(new Priced(1, 500)));

    answer(Problems.UNAVAILABLE);
    assertThat(reader.watch.hasEnded()).isFalse();
    answer(Problems.NEEDS_ANOTHER_JAR);

    assertThat(reader.watch.hasEnded()).isTrue();
  }

  @Test
  void aRelayShowsTheComponentsThatItKnowsOfAViewThatHasMore() {
    Reader reader = join(Plain.class, Plain.class);

    answer(0, Codec.of(Priced.class).encode(new Priced(1, 500)));

    assertThat(reader.read()).isEqualTo("{'version':0,'view':{'sold':1}}");
  }

  @Test
  void aChangeWithTheSameComponentsIsShownIfItLeadsToTheOwnersView() {
    assertThat(messageAfter(Plain.class, Plain.class, new Plain(0))).contains("'changes'");
  }

  @Test
  void aChangeThatLacksAComponentComesAsAWholeView() {
    assertThat(messageAfter(Priced.class, Plain.class, new Plain(0)))
        .isEqualTo("{'version':1,'view':{'sold':1}}");
  }

  @Test
  void soDoesOneThatHasAComponentWhichTheRelayWouldLeaveOut() {
    assertThat(messageAfter(Plain.class, Priced.class, new Priced(0, 500)))
        .isEqualTo("{'version':1,'view':{'sold':1}}");
  }

  /** The change leaves the view as it was. */
  private <C> String messageAfter(Class<?> relaysType, Class<C> ownersType, C change) {
    var stamp = new Stamp(new Lineage(2, 1, 0, 0, Codec.of(ownersType).schema()), 0);
    byte[] view = Codec.of(Plain.class).encode(new Plain(1));
    Reader reader = join(Plain.class, relaysType);
    answer(new Probe.Answer(stamp, 0, 0, null, view, 0, 0).toResponse());
    reader.read();
    byte[] bytes = Codec.of(ownersType).encode(change, new ChangeHeader(stamp.lineage().changes()));
    var push =
        new Push(
            new Topic(Newsroom.OBJECT, "board"), stamp, 0, 1, new Encoder().bytes(bytes).toBytes());
    answer(new Probe.Answer(stamp, 1, 0, push, view, 0, 0).toResponse());
    return reader.read();
  }

  private <V, C> Reader join(Class<V> view, Class<C> change) {
    Reader reader = room.new Reader();
    Feed<?, ?> board = Feed.json("board", view, change, (it, _) -> it);
    room.relay.watch(Newsroom.OBJECT, () -> board, reader);
    return reader;
  }

  private void answer(long version, byte[] view) {
    answer(new Probe.Answer(STAMP, version, 0, null, view, 0, 0).toResponse());
  }

  private void answer(Response response) {
    while (room.probes.isEmpty()) {
      room.tick();
    }
    room.probes.remove().reply().accept(response);
  }
}
