package dev.holdfast.replication.cluster;

/** Whether a run of a node ended because its heap ran out, as far as this node has heard. */
public enum Fate {
  /** The node is silent, and no later run of it has been heard from. */
  UNKNOWN,
  /** The run is still going, or it ended in any other way, such as a signal or a power cut. */
  NOT_OUT_OF_MEMORY,
  /** The node's next run found the note that the JVM leaves when its heap runs out. */
  OUT_OF_MEMORY
}
