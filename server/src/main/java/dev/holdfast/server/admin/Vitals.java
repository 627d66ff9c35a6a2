package dev.holdfast.server.admin;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.server.metrics.Waits;
import java.util.List;

/** What one node did in half a second, as rates for a whole one. */
record Vitals(
    long turns, long refused, int objects, long pendingCalls, Waits gateWaits, List<Heat> hottest) {
  record Heat(String object, long turns) {}

  static Vitals read(Decoder in) {
    return new Vitals(
        in.number(),
        in.number(),
        in.count(),
        in.number(),
        Waits.read(in),
        in.list(it -> new Heat(it.text(), it.number())));
  }

  void write(Encoder out) {
    gateWaits.write(out.number(turns).number(refused).number(objects).number(pendingCalls));
    out.list(hottest, (heat, to) -> to.text(heat.object).number(heat.turns));
  }
}
