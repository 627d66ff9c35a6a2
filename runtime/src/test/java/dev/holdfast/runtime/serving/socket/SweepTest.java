package dev.holdfast.runtime.serving.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Counter;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sockets;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Layout;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SweepTest {
  private static final ObjectAddress ROOM = new ObjectAddress("room", "r");
  private static final byte[] NO_BODY = {};

  private final Rig rig = new Rig();
  private long said;

  private record Room(Sockets guests, Counter lines) {
    Reply say() {
      guests.sendToAll("line " + lines.next());
      return Reply.noContent();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 24})
  void aBusyRoomsDeliveriesAreDeletedThoughItsClockWasOnceAhead(int hours) {
    rig.intercept = _ -> true;
    rig.restartWithoutDestination(app ->
        app.type(
                "room",
                it -> new Room(it.sockets("guests", (_, _) -> {}, _ -> {}), it.counter("lines")))
            .socket("/rooms/{id}/live", (room, _) -> room.guests.accept())
            .post("/rooms/{id}", (room, _) -> room.say()));
    var open =
        new Input.Open(new ObjectRequest(ROOM, "GET", "/rooms/r/live", NO_BODY, null, false));
    send(0, 0, 1, List.of(open));

    rig.wallOffsetMillis += Duration.ofHours(hours).toMillis();
    talkFor(2);
    rig.wallOffsetMillis -= Duration.ofHours(hours).toMillis();
    talkFor(100);

    assertThat(rig.store.count(Layout.qualify(ROOM, Layout.SOCKETS))).isBetween(3, 20);
  }

  private void talkFor(int seconds) {
    for (int i = 0; i < seconds; i++) {
      var say = new ObjectRequest(ROOM, "POST", "/rooms/r", NO_BODY, "k" + ++said, false);
      assertThat(rig.b.send(say).status).isEqualTo(204);
      send(1, said, 2, List.of());
      rig.passMillis(1000);
    }
  }

  private void send(long birth, long delivered, long first, List<Input> inputs) {
    rig.b.send(
        new InputBatch(1, rig.b.self.node(), birth, 1, delivered, first - 1, first, inputs)
            .toRequest(ROOM));
  }
}
