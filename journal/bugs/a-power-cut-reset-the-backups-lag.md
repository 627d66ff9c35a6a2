# The backup's lag began at 0 while no shard opened

**Fixed.**

**Found by** an independent test of upgrades and power cuts, on real processes.

**How it showed.** All nodes lost power, and too few came back to open a shard. The lag counted from 0, while the newest moment was 28 s old.

**Cause.** A node learns the backup's time, and the last verdict on it, from a shard that it opens. Until then nobody reads the place back.

**Fix.** A node that has no verdict takes the moment in the file `reached`. If the place is away too, it takes the latest time that its own disk or a peer's has noted. It counts from there by its wall clock.
The gauge goes by that note from the start. A first fix left it at 0 for a second, which the script caught.

**What was not chosen.** Starting the backup's time from the place would let a node vouch for dates in an era that the shards have left.

**Cost.** One get at a start. After an outage of an idle cluster, the lag reads up to 30 s too high until the place has been read back.

**Test.** `ReadBackStoriesTest.norDoesAPowerCutAfterWhichNoShardOpens`, and [the script](../../faults/outside/mended/a-power-cut-resets-the-backups-lag.py).
