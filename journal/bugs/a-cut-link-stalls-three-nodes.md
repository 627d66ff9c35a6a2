# One cut link stalls three nodes, in one seed of the simulator

**This is open, and its cause is not known.** In seed 28314098 the link between a and c fails. Both then doubt b, a claims b's shards, and no shard gets an acknowledgment from b for five seconds, which breaks `SERVICE_GOES_ON`. Nothing is lost.

**Found by** the simulator, in one of 25,000 fresh seeds at 01ba303. Of 40,000 at 4965c29, two others failed: [a late reseating](a-late-reseating.md), and seed 28127385, whose trace shows [a show that waits behind its backlog](expiry-behind-a-backlog.md).

**A lead.** In the trace b keeps telling c of gaps in what it gets. The frames between a and c now go by way of b, so they may be crowding b's own out. That is a guess.

**Test.** `faults/outside/open/a-seed-fails.py` runs the seed, and is expected to fail.
