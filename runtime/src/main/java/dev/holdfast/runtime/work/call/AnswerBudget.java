package dev.holdfast.runtime.work.call;

import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.port.AnswerFile;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of a node's answers, from their first bytes until their turns pass the gate.
 * The loop and the transport's threads share it. Answers of up to {@link
 * CallTransport#UNCHARGED_BYTES} take nothing from it: the send budgets bound their number.
 *
 * <p>An object may hold no more than it leaves free, and the last quarter is kept for objects that
 * hold little. An answer that is refused gives back all that it had, so of many that are growing at
 * once some always finish.
 */
final class AnswerBudget {
  /** Two of the largest answers fit in one object's half of this. */
  private static final long BYTES_MIN = 4L * CallTransport.ANSWER_BYTES_MAX;

  private static final long MODEST_BYTES = 32 << 10;

  private final long bytesMax;
  private final Map<ObjectAddress, Long> bytesByCaller = new HashMap<>();
  private long bytes;

  AnswerBudget(long bytesMax) {
    this.bytesMax = Math.max(BYTES_MIN, bytesMax);
  }

  /** Returns the room of one answer, which holds nothing yet. */
  Share shareFor(ObjectAddress caller) {
    return shareFor(caller, null);
  }

  /** The same for an answer that may overflow into one of a transport's files. */
  Share shareFor(ObjectAddress caller, @Nullable CallTransport files) {
    return new Share(caller, files);
  }

  synchronized void checkAtRest() {
    Invariant.check(bytesByCaller.isEmpty(), "answers hold room: " + bytesByCaller);
  }

  private synchronized boolean tryChange(ObjectAddress caller, long change) {
    long held = bytesByCaller.getOrDefault(caller, 0L) + change;
    long left = bytesMax - bytes - change;
    if (change > 0 && left < (held <= MODEST_BYTES ? 0 : Math.max(held, bytesMax / 4))) {
      return false;
    }
    bytes += change;
    bytesByCaller.compute(caller, (_, _) -> held == 0 ? null : held);
    return true;
  }

  /** During its attempt only the transport uses it, and before and after one thread at a time. */
  final class Share implements CallTransport.Room {
    private final ObjectAddress caller;
    private final @Nullable CallTransport files;
    private int heldBytes;
    private int refusedBytes;
    private volatile boolean isAnswering;
    private volatile @Nullable Runnable cutOff;

    private Share(ObjectAddress caller, @Nullable CallTransport files) {
      this.caller = caller;
      this.files = files;
    }

    @Override
    public Optional<AnswerFile> newFile() {
      return files == null ? Optional.empty() : files.newAnswerFile();
    }

    @Override
    public boolean tryHold(int bytes) {
      return bytes <= heldBytes || tryResize(bytes);
    }

    @Override
    public void setAnswering(boolean hasBegun) {
      isAnswering = hasBegun;
    }

    @Override
    public void onSent(Runnable cutOff) {
      this.cutOff = cutOff;
    }

    /** For any thread: has its attempt time out now, unless that has ended. */
    void cutOff() {
      Runnable action = cutOff;
      if (action != null) {
        action.run();
      }
    }

    /** For any thread: returns whether its request has begun to be written. */
    boolean hasLeft() {
      return cutOff != null;
    }

    boolean isAnswering() {
      return isAnswering;
    }

    /** Holds just enough for an answer of this size, or nothing if it returns false. */
    boolean tryResize(int bytes) {
      int charge = bytes <= CallTransport.UNCHARGED_BYTES ? 0 : bytes;
      if (charge != heldBytes && !tryChange(caller, charge - heldBytes)) {
        refusedBytes = bytes;
        release();
        return false;
      }
      heldBytes = charge;
      return true;
    }

    void release() {
      tryResize(0);
    }

    /** Returns the size at which the answer found no room, or 0. */
    int refusedBytes() {
      return refusedBytes;
    }
  }
}
