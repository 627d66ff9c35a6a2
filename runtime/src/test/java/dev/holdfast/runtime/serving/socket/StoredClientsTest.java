package dev.holdfast.runtime.serving.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.PendingReply;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sockets;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Sample;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The sample has an open socket, and two deferred replies, as the release 0.1.0 stored them. */
class StoredClientsTest {
  private static final ObjectAddress HALL = new ObjectAddress("hall", "h");

  private final Rig rig = new Rig();
  private final List<String> heard = new ArrayList<>();

  private record Hall(Context self, Sockets guests, Cell<String> waiting) {
    Reply defer() {
      PendingReply pending = self.defer(Duration.ofSeconds(20), Reply.ok("late"));
      waiting.set(pending.id());
      guests.sendToAll("waiting");
      return pending;
    }

    Reply answer() {
      return Reply.ok(self.reply(new PendingReply(waiting.get().orElseThrow()), Reply.ok("done")));
    }
  }

  @Test
  void thisBuildWritesTheSameBytesInFormatSix() throws IOException {
    assertThat(ofThisBuild().rows()).isEqualTo(sample().rows());
  }

  @Test
  void theSocketIsHeardAndThenClosedForItsSilence() throws IOException {
    sample().loadInto(rig);
    serveHalls();

    input(2, new Input.Data(1, true, "hello".getBytes(UTF_8)));
    rig.passMillis(120_000);

    assertThat(heard).containsExactly("hello", "closed");
  }

  @Test
  void oneReplyIsGivenAndTheOtherReachesItsDeadline() throws IOException {
    sample().loadInto(rig);
    serveHalls();

    assertThat(post("answer", "answer").body).isEqualTo("true");
    rig.passMillis(21_000);

    assertThat(post("defer", "first").body).isEqualTo("\"late\"");
    assertThat(post("defer", "second").body).isEqualTo("\"done\"");
  }

  private Sample sample() throws IOException {
    return Sample.pinned("clients-of-release-0.1.0.txt", this::ofThisBuild);
  }

  private Sample ofThisBuild() {
    rig.format = 6;
    serveHalls();
    input(1, new Input.Open(new ObjectRequest(HALL, "GET", "/halls/h", new byte[0], null, false)));
    List.of("first", "second").forEach(key -> post("defer", key));
    return Sample.of(rig);
  }

  private void serveHalls() {
    rig.intercept = _ -> true;
    rig.restartWithoutDestination(app ->
        app.type("hall", this::construct)
            .socket("/halls/{id}", (hall, _) -> hall.guests.accept())
            .post("/halls/{id}/defer", (hall, _) -> hall.defer())
            .post("/halls/{id}/answer", (hall, _) -> hall.answer()));
  }

  private Hall construct(Context self) {
    Sockets guests =
        self.sockets("guests", (_, it) -> heard.add(it.text()), _ -> heard.add("closed"));
    return new Hall(self, guests, self.cell("waiting", String.class));
  }

  private void input(long number, Input input) {
    var batch = new InputBatch(9, rig.b.self.node(), 0, 1, 0, 0, number, List.of(input));
    rig.b.send(batch.toRequest(HALL));
  }

  private Rig.Answer post(String route, String key) {
    return rig.b.send(new ObjectRequest(HALL, "POST", "/halls/h/" + route, new byte[0], key, true));
  }
}
