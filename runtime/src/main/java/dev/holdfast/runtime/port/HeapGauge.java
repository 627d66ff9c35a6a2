package dev.holdfast.runtime.port;

/**
 * Notices when an application's code keeps more of the heap than the node can spare. No budget sees
 * what that code puts in its own fields. Any thread may use it.
 */
public interface HeapGauge {
  /** A heap that is never short, which suits a simulated world. */
  HeapGauge NONE =
      new HeapGauge() {
        @Override
        public boolean charge(Object user, long allocatedBytes) {
          return false;
        }

        @Override
        public int shortages() {
          return 0;
        }
      };

  /**
   * Counts what some code has just allocated, garbage included. It may wait for the collector, so
   * the loop must not call it.
   *
   * @param user names the code, such as by the address of its object
   * @return whether that code has filled the heap with what dropping instances does not free, and
   *     must be stopped
   */
  boolean charge(Object user, long allocatedBytes);

  /** Returns how often the heap has been found short. Each time, all instances must be dropped. */
  int shortages();
}
