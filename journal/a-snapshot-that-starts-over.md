# A snapshot that starts over

[Catching up from disk](catching-up-from-disk.md) has since replaced this design.

**The entries that a catching-up replica needs are pinned while it keeps up, for a second after its snapshot's last part, and for another once that is installed.**
If the node has no memory left for them, the shard's writes wait. In `simulate --losses`, with clients writing throughout, 12 of 300 seeds
never healed before, and none fails now. On real processes it was only part of the cure, and [054](bugs/054-snapshot-starts-over.md) has the rest.

## The problem

A node keeps a bounded amount of folded entries for replicas that lag, and sheds the older half when it is full. It shed them even from
under a running snapshot, which then began again. A shard that writes that much during one install never heals: a wiped node with a 400 MB
heap, under 81 MB/s of writes, began 15 snapshots in 50 s, and healed 4 s after the load stopped.

The simulator had shown this first, and we explained it away: the failing seeds had drawn tiny bounds, so we let the clients pause while the
cluster healed. A review of that change reproduced the loop on real processes. The simulator's tiny bounds are there to make a few hundred
writes do what millions do, so "only with a tiny bound" is never an excuse.

## Options

Only the last was built.

- **A floor under the bound.** With 32 KB, all 300 seeds pass. It changes nothing at the real sizes, so it would only have silenced the test.
- **Pin whatever any live replica needs.** A follower with a slow disk would then set the pace of the hot show, which a majority is meant to prevent.
- **Pin only for a replica that has shown that it can keep up.** A snapshot's keys are sent only when the receiver has taken all entries so far. So a receiver
  that is within one pipeline of the owner, or that has been sent the last part, is no slow one. The pin ends when it falls further behind, or five
  retry periods after the last part, and those begin again when the install is confirmed. Pinned entries count against the shard's room for writes only when the node's retention is full, so memory stays bounded and the usual case pays nothing.

## What is left

The same real test, with the pin, on a machine that was busy with other work: four runs healed under load, in 6, 11, 15 and 15 s, after one to
three snapshots. A fifth, the first that we ran, had not healed after 50 s and 13 snapshots. Staging goes straight into RocksDB on one thread, and an install waits for a flush, so
at 80 to 90 MB/s a receiver can still fall behind or overrun the second. The cure for that is cheaper staging, and not a longer pin.
