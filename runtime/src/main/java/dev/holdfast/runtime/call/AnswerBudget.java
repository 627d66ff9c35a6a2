package dev.holdfast.runtime.call;

import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.turn.ObjectHost;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * Bounds the memory of a node's answers, from their first bytes until their turns pass the gate.
 * The loop and the transport's threads share it. Answers of up to {@link
 * CallTransport#UNCHARGED_BYTES} never come here: the outboxes' windows bound how many there are.
 *
 * <p>An object may hold no more than it leaves free, and the last quarter is kept for objects that
 * hold little. A call that is refused gives back all that it had, so of many answers that are
 * growing at once some always finish.
 */
final class AnswerBudget {
  /** Two of the largest answers fit in one object's half of this. */
  private static final long BYTES_MIN = 4 << 20;

  private static final long MODEST_BYTES = 32 << 10;

  private final long bytesMax;
  private final IdentityHashMap<PendingCall, Integer> bytesByCall = new IdentityHashMap<>();
  private final Map<ObjectAddress, Long> bytesByCaller = new HashMap<>();
  private long bytes;

  AnswerBudget(long bytesMax) {
    this.bytesMax = Math.max(BYTES_MIN, bytesMax);
  }

  /** Charges a call with this much in all, or with nothing if it returns false. */
  synchronized boolean tryCharge(PendingCall call, int answerBytes) {
    release(call);
    if (call.host().isFenced() || !hasRoom(call.caller(), answerBytes)) {
      return false;
    }
    bytesByCall.put(call, answerBytes);
    add(call.caller(), answerBytes);
    return true;
  }

  synchronized boolean hasRoom(ObjectAddress caller, int answerBytes) {
    long held = bytesByCaller.getOrDefault(caller, 0L) + answerBytes;
    long left = bytesMax - bytes - answerBytes;
    return left >= (held <= MODEST_BYTES ? 0 : Math.max(held, bytesMax / 4));
  }

  synchronized void release(PendingCall call) {
    Integer charged = bytesByCall.remove(call);
    if (charged != null) {
      add(call.caller(), -charged);
    }
  }

  /** G4: a host that has been fenced drops its answers without a word to their calls. */
  synchronized void fence(ObjectHost host) {
    bytesByCall.keySet().stream().filter(it -> it.host() == host).toList().forEach(this::release);
  }

  private void add(ObjectAddress caller, long change) {
    bytes += change;
    bytesByCaller.merge(caller, change, (held, more) -> held + more == 0 ? null : held + more);
  }
}
