# The loss of the newest files went unnoticed

**Fixed, but for a whole place that is put back.**

**Found by** a review of the promises. The manual admitted it.

**How it showed.** If every node's files of the last 30 s were gone, a restore took an older moment without a word. So it did after any loss that took the file `reached` too, as deleting the newest files or cutting a copy short does.

**Cause.** `reached` was written only every 30 s, and a backup without it passed for one of the last release.

**Fix.** The node that reads back writes it before it reports a moment that has new files. A backup gets it with its marker. From format 12 on, a restore of the newest moment refuses a backup that lacks it, and names the moment that `--at` can take.
So a restore misses any write that the lag has shown as safe, unless that one put failed.

**Cost.** One put a second for the whole cluster while it is written to. The first version also put it while idle, which a story of the idle cluster's requests refused.

**Open, with no fix.** An earlier copy of the whole place is byte for byte what a cluster that stopped then would have left. With the nodes gone, nothing else knows better. While they run, they notice and heal it.

**Tests.** `ReadBackStoriesTest.norDoesThatOfTheLastSeconds…`. `norDoesAWholePlaceThatWasPutBack…` is expected to fail.
