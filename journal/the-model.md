# What the model found

`spec/holdfast.pml` was written after the code, to check the places where the code goes beyond the
design that it started from: snapshots, "lost" answers, five replicas, and seating a new disk.

**One bug.** A node's new disk took its seat as soon as it said that it was trusted. But it may have
earned that from an earlier owner. If the node's old process is still alive somewhere, the present
owner may have counted that old disk for writes that the new one lacks, and after the swap a majority
could be without them. It takes three epochs and two live processes under one name, which the
simulator does not produce. We saw it when we had to write the step down for the model, and the model
then confirmed it (`WITHOUT_D3_CATCHING_UP_TO_RESEAT`). The owner now also waits until the new disk has all that was
written before this owner first heard from it.

**One rule is stronger than safety needs.** We expected a takeover that finds `next`, and asks only
the old voters, to break the model. It does not (644,192 states with two epochs and one write): while
`next` is in the record, nothing has been made durable without the old voters. Asking only the new
ones does break it. We keep both, since the barrier needs both majorities anyway.

**Two false alarms,** both slips in the model: it counted a superseded run's answer to a read's
round, and it let an owner meet its own successor.

**Keeping it small.** Message queues were never tried. A tenure's log outlives it, and any replica
may take any prefix of it at any time, which covers delay, loss, repetition and reordering with no
state at all. Only reads that would be stale are followed. That brings four epochs, which the missing
barrier needs in order to show, down to half a million states.

**Commits.** c738248 adds the model, and mends the bug.
