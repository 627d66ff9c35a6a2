package dev.holdfast.server.admin;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.TroubledCall;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The answer to {@code GET /calls}: the cluster's outside calls that are failing or in doubt.
 *
 * @param calls those in doubt first, and then the oldest first. Each node lists only so many
 * @param inDoubt how many calls are in doubt, whether they are listed or not
 * @param silent nodes that did not answer, and may have more
 */
public record TroubledCalls(List<Call> calls, long inDoubt, List<String> silent) {
  public static final int LISTED_PER_NODE_MAX = 100;

  private static final Comparator<Call> WORST_FIRST =
      TroubledCall.worstFirst(Call::doubt, Call::ageMillis);

  /** See {@link TroubledCall}. */
  public record Call(
      String object,
      String id,
      String destination,
      String path,
      String idempotencyKey,
      long ageMillis,
      long attempts,
      String lastFailure,
      String doubt) {
    static Call of(TroubledCall it) {
      return new Call(
          it.object().toString(),
          it.id(),
          it.destination(),
          it.path(),
          it.idempotencyKey(),
          it.ageMillis(),
          it.attempts(),
          it.lastFailure(),
          it.doubt());
    }

    static Call read(Decoder in) {
      return new Call(
          in.text(),
          in.text(),
          in.text(),
          in.text(),
          in.text(),
          in.number() - 1,
          in.number(),
          in.text(),
          in.text());
    }

    /** The age is sent with one added, since an unknown one is -1. */
    void write(Encoder out) {
      out.text(object).text(id).text(destination).text(path).text(idempotencyKey);
      out.number(ageMillis + 1).number(attempts).text(lastFailure).text(doubt);
    }
  }

  static TroubledCalls ofOneNode(List<TroubledCall> calls, long inDoubt) {
    return new TroubledCalls(
        calls.stream().map(Call::of).sorted(WORST_FIRST).limit(LISTED_PER_NODE_MAX).toList(),
        inDoubt,
        List.of());
  }

  static TroubledCalls ofAll(Canvass.Heard<TroubledCalls> heard) {
    Collection<TroubledCalls> nodes = heard.answers().values();
    return new TroubledCalls(
        nodes.stream().flatMap(it -> it.calls.stream()).sorted(WORST_FIRST).toList(),
        nodes.stream().mapToLong(TroubledCalls::inDoubt).sum(),
        heard.silent());
  }

  static TroubledCalls read(Decoder in) {
    return new TroubledCalls(in.list(Call::read), in.number(), List.of());
  }

  void write(Encoder out) {
    out.list(calls, Call::write).number(inDoubt);
  }
}
