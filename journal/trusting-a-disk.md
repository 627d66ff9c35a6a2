# When to trust a disk

## The problem

A and B save a hold while C is away. B comes back with yesterday's disk, and A is slow. B and C now
look exactly as if the hold had never been made and A were dead. They must wait for A, or risk it.

## Options

- **Leave rollback out of the promise,** as most systems do. But restoring a machine from an image
  is an ordinary thing for an operator to do.
- **Distrust every restart.** Safe, but then one killed process and one dead machine shut a shard.
- **Keep a proof outside the data folder** (D2). After each sync, and before acknowledging, the node
  writes its run and synced offset to a mapped file in the machine's volatile run folder. That
  survives `kill -9`, does not travel with a copy of the disk, and is gone after a reboot.

## The choice

The third. A disk that reaches its mark is trusted. One that falls short is "lost". With no mark it
is unproven, and counts only when every voter has answered.

Three details mattered.

- **Each run writes a log of its own, and starts with a checkpoint** that carries the verdict for
  each shard. Recovery never reads across two runs, and the first mark waits for that checkpoint.
- **The mark must be from the run that the coordinator counted last.** Otherwise a disk that went to
  another machine and came back old would find its old mark waiting. Runs that began under the
  mark and never moved it [do not count](bugs/a-kill-while-starting-cost-the-vote.md).
- **A new disk takes its predecessor's seat with one compare-and-set,** once it has caught up, and
  not by the joint step C2. The joint step needs a majority of the old disks, which a live owner
  with two emptied followers does not have. It is safe because the owner counts nothing from a
  node's old run once it has met the new one, and the new disk counts only after the record names it.

## The store never runs ahead of the log

An entry can be durable, on two followers, before the owner's own sync. Folding it then looked
harmless. It is not: the store could reach the disk while the log lost a truncation, and a restart
would append a dead owner's entries to the live owner's state. So only what is durable *and* synced
here is folded, and truncations are records of their own, because replay skips the entries that
would have implied them.
