package dev.holdfast.runtime.serving.reply;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.PendingReply;
import dev.holdfast.api.Reply;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** A question about a reply is urgent, as a watcher's probe is, and shows its turn's time. */
class SlowLoadTest {
  private final Rig rig = new Rig();

  @Test
  void anEventThatComesWhileItsObjectLoadsDoesNotRunAtTheTimeWhenThatBegan() {
    var pending = new AtomicReference<PendingReply>();
    rig.turn("x", it -> it.timers.set("later", Duration.ofHours(1)));
    rig.turn("x", it -> pending.set(it.self.defer(Duration.ofMillis(400), Reply.ok("too late"))));
    rig.takeOver(rig.b);
    ObjectRequest read = rig.get("x", _ -> "");
    var asked = new AtomicReference<Rig.Answer>();
    var await = new Await(read.object(), pending.get().id(), rig.b.self.node());
    rig.b.submit(read);
    Runnable worker = rig.stallWorker();
    Runnable slowRead =
        () -> {
          if (asked.get() == null) {
            rig.standStill(Duration.ofMillis(500));
            asked.set(rig.b.submit(await.toRequest()));
            rig.settle();
          }
        };
    rig.store.beforeGet = _ -> slowRead.run();
    rig.store.beforeScan = slowRead;

    worker.run();
    rig.settle();

    assertThat(asked.get().body).isEqualTo("\"too late\"");
  }
}
