# One cut link stalls three nodes, in one seed of the simulator

**This is open, and its cause is not known.** In seed 28314098 the link between a and c fails. Both then doubt b, a claims b's shards, and no shard gets an acknowledgment from b for five seconds, which breaks `SERVICE_GOES_ON`. Nothing is lost.

**Found by** the simulator, in one of 25,000 fresh seeds at 01ba303. Of 40,000 at 4965c29, two others failed: [a late reseating](a-late-reseating.md), and seed 28127385, whose trace shows [a show that waits behind its backlog](expiry-behind-a-backlog.md).

**Test.** `faults/outside/open/a-seed-fails.py` runs the seed, and is expected to fail.
