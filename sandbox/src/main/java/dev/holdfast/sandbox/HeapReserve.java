package dev.holdfast.sandbox;

import java.lang.ref.SoftReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out that the heap has all but run out, while there is still room to act. It holds some of
 * the heap softly, which the collector must give up before it may declare the heap exhausted. So no
 * collection is ever forced, and garbage counts only if it keeps the heap nearly full for seconds.
 */
public final class HeapReserve {
  private static final Logger log = LoggerFactory.getLogger(HeapReserve.class);
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** What the node has to work in, from a shortage until the next collection has ended. */
  public static final int BYTES = (int) Math.min(HEAP_BYTES / 16, 64 << 20);

  /** There is one for each heap. */
  public static final HeapReserve INSTANCE = new HeapReserve();

  private volatile Held held = new Held(0);
  private boolean reported;

  private record Held(SoftReference<byte[]> bytes, int shortagesBefore) {
    Held(int shortagesBefore) {
      // Less an array's header, which would take another of the collector's pages.
      this(new SoftReference<>(new byte[BYTES - 64]), shortagesBefore);
    }

    boolean isSpent() {
      return bytes.refersTo(null);
    }
  }

  private HeapReserve() {}

  /** Returns how often the reserve has been spent. Any thread may ask, and it costs two reads. */
  public int shortages() {
    Held now = held;
    return now.shortagesBefore + (now.isSpent() ? 1 : 0);
  }

  /** Keeps the reserve, or takes a new one once there is room. Call it at every tick. */
  public synchronized void maintain() {
    Held now = held;
    if (now.isSpent()) {
      report();
      if (hasRoom()) {
        held = new Held(now.shortagesBefore + 1);
        reported = false;
      }
    } else if (hasRoom()) {
      // The collector also clears what was not used since its last cycle. But a use keeps it
      // through the collection that is under way, so there is none if that could be the last.
      var _ = now.bytes.get();
    }
  }

  private void report() {
    if (!reported) {
      reported = true;
      log.warn(
          "The heap has all but run out, so all objects are built afresh."
              + " Look for a field of the application's that keeps growing");
    }
  }

  private static boolean hasRoom() {
    Runtime jvm = Runtime.getRuntime();
    return jvm.totalMemory() - jvm.freeMemory() < HEAP_BYTES / 4 * 3;
  }
}
