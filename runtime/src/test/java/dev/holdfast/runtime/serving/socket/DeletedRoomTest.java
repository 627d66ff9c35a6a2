package dev.holdfast.runtime.serving.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Context;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sockets;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The release 0.1.0 sets the sweep's timer only if the summary says that no delivery is stored. */
class DeletedRoomTest {
  private static final ObjectAddress ROOM = new ObjectAddress("room", "r");
  private static final byte[] NO_BODY = {};

  private int closes;

  private record Room(Context self, Sockets guests) {
    Reply end() {
      self.delete();
      return Reply.noContent();
    }
  }

  @Test
  void withNoTimerItsSummaryNeverNamesADelivery() {
    Rig rig = newRig();
    enter(rig, 1);
    delete(rig);

    for (int second = 0; second < 60; second++) {
      var summary = new Decoder(socketRows(rig).getFirst().getValue());
      var _ = summary.text();
      var _ = summary.count();
      assertThat(summary.number()).as("trimmed, and last").isEqualTo(summary.number());
      rig.passMillis(1000);
    }

    assertThat(socketRows(rig)).as("the summary").hasSize(1);
  }

  @Test
  void whatItKeptIsSweptAwayThoughItIsEnteredAgain() {
    Rig rig = newRig();
    enter(rig, 1);
    delete(rig);

    enter(rig, 2);
    rig.passMillis(60_000);

    assertThat(closes).isOne();
    assertThat(socketRows(rig)).as("the summary").hasSize(1);
  }

  @Test
  void oneWhoseSweepWasLostIsSweptOnceItIsLoaded() {
    Rig before = newRig();
    enter(before, 1);
    delete(before);
    enter(before, 2);
    var rig = new Rig();
    socketRows(before).forEach(row -> rig.store.put(row.getKey(), row.getValue()));
    serveRooms(rig);

    rig.b.send(new ObjectRequest(ROOM, "GET", "/rooms/r", NO_BODY, null, false));
    rig.passMillis(60_000);

    assertThat(closes).isOne();
    assertThat(socketRows(rig)).as("the summary").hasSize(1);
  }

  private Rig newRig() {
    var rig = new Rig();
    serveRooms(rig);
    return rig;
  }

  private void serveRooms(Rig rig) {
    rig.format = 6;
    rig.intercept = _ -> true;
    rig.restartWithoutDestination(app ->
        app.type(
                "room", self -> new Room(self, self.sockets("guests", (_, _) -> {}, _ -> closes++)))
            .socket("/rooms/{id}/live", (room, _) -> room.guests.accept())
            .get("/rooms/{id}", (_, _) -> Reply.noContent())
            .post("/rooms/{id}/end", (room, _) -> room.end()));
  }

  private static void enter(Rig rig, long session) {
    var open =
        new Input.Open(new ObjectRequest(ROOM, "GET", "/rooms/r/live", NO_BODY, null, false));
    rig.b.send(
        new InputBatch(session, rig.b.self.node(), 0, 1, 0, 0, 1, List.of(open)).toRequest(ROOM));
  }

  private static void delete(Rig rig) {
    var request = new ObjectRequest(ROOM, "POST", "/rooms/r/end", NO_BODY, "end", true);
    assertThat(rig.b.send(request).status).isEqualTo(204);
  }

  private static List<Map.Entry<byte[], byte[]>> socketRows(Rig rig) {
    Key prefix = Layout.qualify(ROOM, Layout.SOCKETS);
    var rows = new ArrayList<Map.Entry<byte[], byte[]>>();
    rig.store.scan(
        0, prefix.bytes(), prefix.end().bytes(), (key, row) -> rows.add(Map.entry(key, row)));
    return rows;
  }
}
