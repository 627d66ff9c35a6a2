package dev.holdfast.runtime.object.turn;

/** How a shard asks for the loop's time, of which an idle one gets none. For the loop only. */
public interface Attention {
  /** Something has happened, so the shard's next tick may have work. */
  void stir();

  /** The same, and so has the flush that ends this burst. */
  void flushSoon();
}
