package dev.holdfast.runtime.serving.reply;

/**
 * The connections that clients may keep while they wait for deferred replies. For the loop only.
 */
public interface WaitingPlaces {
  /** For clients within the process, who keep no connection. */
  WaitingPlaces UNLIMITED =
      new WaitingPlaces() {
        @Override
        public int free() {
          return Integer.MAX_VALUE;
        }

        @Override
        public void addWaiting(int change) {}
      };

  /** Returns how many more clients may wait. */
  int free();

  /** Counts clients that begin to wait, or cease to. */
  void addWaiting(int change);
}
