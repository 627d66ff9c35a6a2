package dev.holdfast.runtime.port;

import java.util.Comparator;
import java.util.function.Function;

/**
 * A call that is failing or in doubt, as an operator sees it.
 *
 * @param id by which an operator retries or ends it
 * @param path only the beginning of a long one
 * @param ageMillis is -1 for a call that was stored without its time
 * @param attempts how many this owner has made since it last loaded the call
 * @param lastFailure the status or the reason of the last attempt that failed, or empty
 * @param doubt why the call is in doubt, or empty if it is not
 */
public record TroubledCall(
    ObjectAddress object,
    String id,
    String destination,
    String path,
    String idempotencyKey,
    long ageMillis,
    int attempts,
    String lastFailure,
    String doubt) {
  /** An unknown age is that of a call from an earlier release, so it counts as the greatest. */
  public static <C> Comparator<C> worstFirst(
      Function<C, String> doubt, Function<C, Long> ageMillis) {
    return Comparator.comparing((C call) -> !doubt.apply(call).isEmpty())
        .thenComparing(ageMillis, Long::compareUnsigned)
        .reversed();
  }
}
