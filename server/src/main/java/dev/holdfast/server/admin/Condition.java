package dev.holdfast.server.admin;

/** What can be the matter with a shard, from worst to mildest. Each %s is the nodes concerned. */
enum Condition {
  MAJORITY_LOST(
      true,
      "A majority of their copies is lost (%s), and confirmed writes may be gone with them.",
      "Run holdfast accept-loss to go on from what is left, but first look for their disks."),
  REBUILT_WITHOUT_A_COPY(
      true,
      "The coordinator was rebuilt without their copy on %s, which alone may have known that their"
          + " other disks had been replaced.",
      "Look for that disk, and rebuild again with it. If it is gone, run holdfast accept-loss,"
          + " which loses nothing here if the other nodes have their latest disks."),
  WAITING_FOR_NODES(
      true,
      "They cannot be sure of having every confirmed write without %s.",
      "Bring %s back. If that will never be, run holdfast declare-lost."),
  AWAITING_RESTORE(
      true,
      "The cluster was made for a backup, and their data is not all there.",
      "Run holdfast restore, unless it is running."),
  NO_ROOM_TO_CONVERT(
      true,
      "Their data is of an earlier format, and their disks have too little room to convert it.",
      "Give the disks more room. Each node's log says how much it should have."),
  CONVERTING(true, "Their data is of an earlier format, and is being converted.", "Wait."),
  RESEEDING(true, "Their owner is copying them to %s, and has no majority until then.", "Wait."),
  CHANGING_OWNER(
      true,
      "They have no owner at this moment.",
      "Wait. If it lasts, look at the coordinator and at the links between nodes."),
  OWNER_OUT_OF_REACH(
      false,
      "Their owner, %s, does not answer the node that was asked. Its voters hear it, and pass"
          + " requests on.",
      "Look at the links to %s, or drain it."),
  NO_SPARE_NODE(
      false,
      "They lack their copy on %s, and no other node is free to take it.",
      "Add a node, or bring back one that is only down."),
  NODE_DOWN(
      false,
      "They lack their copy on %s.",
      "Bring %s back, or wait: it is replaced when the repair's grace period is over."),
  MOVING(false, "A copy is being made on %s.", "Wait."),
  CATCHING_UP(
      false,
      "A copy is behind.",
      "Wait. If it lasts, look for a full or slow disk, or a slow link."),
  CROWDED_IN_A_ZONE(
      false,
      "Their copies on %s share a zone, though another zone has room for one.",
      "Wait: the balancer spreads them, once no node is on probation and no shard is shut from a"
          + " rebuild."),
  SHORT_OF_DISK(
      false,
      "They refuse writes, since too many of their disks are short of room. Once that runs"
          + " out, their messages wait, as do timers and answers that free no room, and those"
          + " objects' reads.",
      "Give the disks more room. Each node's log says how much it should have.");

  /** Whether requests to such a shard go unanswered. */
  final boolean shut;

  private final String why;
  private final String remedy;

  Condition(boolean shut, String why, String remedy) {
    this.shut = shut;
    this.why = why;
    this.remedy = remedy;
  }

  String why(String nodes) {
    return why.replace("%s", nodes);
  }

  String remedy(String nodes) {
    return remedy.replace("%s", nodes);
  }
}
