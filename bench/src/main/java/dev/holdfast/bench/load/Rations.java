package dev.holdfast.bench.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many of a lane's calls one show may have under way. Real buyers bring their own
 * connections, so those of a show that is swamped do not keep the other shows' buyers waiting.
 */
final class Rations {
  private final int callsPerShow;
  private final int[] underWay;

  /** The buyers' patience bounds these. */
  private final Map<Integer, ArrayDeque<Call>> heldBack = new HashMap<>();

  Rations(int shows, int callsPerShow) {
    this.callsPerShow = callsPerShow;
    underWay = new int[shows];
  }

  /** Whether the call may go now. If not, it is held back until {@link #giveBack} returns it. */
  boolean take(Call call) {
    int show = call.request.object();
    if (underWay[show] < callsPerShow) {
      underWay[show]++;
      return true;
    }
    heldBack.computeIfAbsent(show, _ -> new ArrayDeque<>()).add(call);
    return false;
  }

  /** The call's attempt is over. Returns the call that goes in its place, if any. */
  @Nullable Call giveBack(Call call) {
    int show = call.request.object();
    var line = underWay[show] < callsPerShow ? null : heldBack.get(show);
    var next = line == null ? null : line.poll();
    if (next == null) underWay[show]--;
    return next;
  }

  /** Removes the calls at the heads of the lines, for as long as they are {@code stale}. */
  List<Call> remove(Predicate<Call> stale) {
    var removed = new ArrayList<Call>();
    for (var line : heldBack.values()) {
      while (!line.isEmpty() && stale.test(line.element())) removed.add(line.remove());
    }
    heldBack.values().removeIf(ArrayDeque::isEmpty);
    return removed;
  }
}
