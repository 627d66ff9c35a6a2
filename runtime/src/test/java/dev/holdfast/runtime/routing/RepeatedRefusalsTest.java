package dev.holdfast.runtime.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import org.junit.jupiter.api.Test;

/** An object with a full backlog, and a client that comes back as soon as it is refused. */
class RepeatedRefusalsTest {
  private final Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withBacklog(1));

  @Test
  void onlyTheFirstRefusalComesAtOnceAndReadsDoNotWait() {
    rig.turn("x", x -> x.calls.post("/", "open"));
    assertThat(ask().status).isEqualTo(429);

    Rig.Answer again = ask();
    rig.passMillis(240);
    assertThat(again.status).isZero();
    assertThat(rig.outsider.send(rig.get("x", _ -> "read")).status).isEqualTo(200);
    rig.passMillis(20);
    assertThat(again.status).isEqualTo(429);
    assertThat(rig.outsider.shards.stats().forwarding()).isZero();

    rig.calls.getFirst().answer(200, "ok");
    rig.settle();
    assertThat(ask().body).isEqualTo("1");
  }

  private Rig.Answer ask() {
    return rig.outsider.send(rig.post("x", x -> x.count.next()).withKey("k", true));
  }
}
