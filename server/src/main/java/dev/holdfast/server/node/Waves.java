package dev.holdfast.server.node;

import dev.holdfast.replication.wire.Knobs;
import dev.holdfast.runtime.Node;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.server.loop.Cadence;
import dev.holdfast.server.loop.Pulse;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Keeps clients' requests until a tick that all nodes have at the same moment. */
final class Waves {
  private final Node node;
  private final ArrayDeque<Held> held = new ArrayDeque<>();
  private long wave;

  private static final class Held implements Runnable {
    ObjectRequest request;
    Consumer<Response> done;
    Runnable cancel = () -> {};

    @Override
    public void run() {
      cancel.run();
    }
  }

  Waves(Node node, Pulse pulse) {
    this.node = node;
    pulse.add(this::tick, () -> held.isEmpty() ? Long.MAX_VALUE : 0);
  }

  Runnable submit(ObjectRequest request, Consumer<Response> done) {
    if (Knobs.waveTicks == 0) {
      return node.submit(request, done);
    }
    var one = new Held();
    one.request = request;
    one.done = done;
    held.add(one);
    return one;
  }

  private void tick() {
    long now = (Cadence.nanos() + 1_000_000) / 10_000_000 / Math.max(1, Knobs.waveTicks);
    if (now != wave) {
      wave = now;
      while (!held.isEmpty()) {
        Held one = held.remove();
        one.cancel = node.submit(one.request, one.done);
      }
    }
  }
}
