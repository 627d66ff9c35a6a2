package dev.holdfast.simulator.faults;

/** The kinds of fault. A seed uses only some, since with all at once each would drown the rest. */
public enum Fault {
  KILL,
  POWER_CUT,
  PAUSE,
  STARVATION,
  KILL_MANY,
  POWER_CUT_MANY,
  GRACEFUL_RESTART,

  EMPTY_DISK,
  OLD_DISK,
  DAMAGED_DISK,
  LOST_ARCHIVE,
  SLOW_DISK,
  STALLED_DISK,

  ISOLATION,
  SPLIT,
  ONE_WAY_CUT,
  PARTIAL_CUT,
  BAD_WEATHER,

  COORDINATOR_OUTAGE,
  COORDINATOR_OUT_OF_REACH,
  ERRATIC_COORDINATOR,
  COORDINATOR_LOST,

  HANDOVER,
  MOVE,
  DRAIN,
  NODE_LOST,

  SLOW_TURNS,
  CLOCK_JUMP,
  SLOW_PROVIDER,
  FAILING_PROVIDER
}
