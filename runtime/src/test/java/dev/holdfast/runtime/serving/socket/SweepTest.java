package dev.holdfast.runtime.serving.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Counter;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Socket;
import dev.holdfast.api.Sockets;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SweepTest {
  private static final ObjectAddress ROOM = new ObjectAddress("room", "r");
  private static final byte[] NO_BODY = {};

  private final Rig rig = new Rig();
  private final List<Socket> closed = new ArrayList<>();
  private Room room;
  private long said;

  private record Room(Sockets guests, Counter lines) {
    Reply say() {
      guests.sendToAll("line " + lines.next());
      return Reply.noContent();
    }
  }

  @BeforeEach
  void openASocket() {
    rig.intercept = _ -> true;
    rig.restartWithoutDestination(app ->
        app.type(
                "room",
                it ->
                    room =
                        new Room(
                            it.sockets("guests", (guest, _) -> close(guest), closed::add),
                            it.counter("lines")))
            .socket("/rooms/{id}/live", (it, _) -> it.guests.accept())
            .post("/rooms/{id}", (it, _) -> it.say()));
    var open =
        new Input.Open(new ObjectRequest(ROOM, "GET", "/rooms/r/live", NO_BODY, null, false));
    send(0, 0, 1, List.of(open));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 24})
  void aBusyRoomsDeliveriesAreDeletedThoughItsClockWasOnceAhead(int hours) {
    rig.wallOffsetMillis += Duration.ofHours(hours).toMillis();
    talkFor(2);
    rig.wallOffsetMillis -= Duration.ofHours(hours).toMillis();
    talkFor(100);

    assertThat(rig.store.count(Layout.qualify(ROOM, Layout.SOCKETS))).isBetween(3, 20);
  }

  /** Expected to fail with a clock that was ahead. */
  @ParameterizedTest
  @ValueSource(ints = {0, 24})
  void soAreThoseOfOneThatHasFallenSilent(int hours) {
    int rowsBefore = rig.store.count(Layout.qualify(ROOM, Layout.SOCKETS));
    talkFor(1);
    rig.wallOffsetMillis += Duration.ofHours(hours).toMillis();
    talkFor(4);
    rig.wallOffsetMillis -= Duration.ofHours(hours).toMillis();
    for (int second = 0; second < 100; second++) {
      send(1, said + 1, 2, List.of());
      rig.passMillis(1000);
    }

    int rows = rig.store.count(Layout.qualify(ROOM, Layout.SOCKETS));
    if (hours > 0) {
      assertThat(rows).as("the known bug is gone").isGreaterThan(rowsBefore);
      Assumptions.abort("known bug: journal/bugs/a-corrected-clock-fills-the-disks.md");
    }
    assertThat(rows).isLessThanOrEqualTo(rowsBefore);
  }

  /** Expected to fail. */
  @Test
  void aCloseThatWasSavedJustBeforeTheClockWasPutRightIsHandled() {
    rig.wallOffsetMillis += Duration.ofDays(1).toMillis();
    send(1, 1, 2, List.of(new Input.Data(1, true, NO_BODY)));
    rig.passMillis(60_000);
    assertThat(closed).as("the known bug is gone").isEmpty();

    rig.leap(Duration.ofDays(1));
    rig.passMillis(5_000);
    assertThat(closed).hasSize(1);
    Assumptions.abort("known bug: journal/bugs/a-corrected-clock-fills-the-disks.md");
  }

  /** The clock is put right as the turn ends. */
  private void close(Socket guest) {
    room.guests.close(guest, 1000, "");
    rig.wallOffsetMillis -= Duration.ofDays(1).toMillis();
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
