# A replica catches up from disk

**Decision.** The entries that a lagging replica needs wait in an archive on disk (`Retention`). A snapshot shows the store at one entry, and is staged as table files (`Staging`).
The replica then takes the log like any other that lags. This replaces [snapshots that freeze nothing](snapshots-without-freezing.md), and most of it comes from 3615063.

## The problem

Entries for a replica that was away took up to 5/32 of the heap, which was 17 s of a hot show, and sent the collector from 0.3 cores to 3 or 4.
A snapshot carried the log along, so its receiver applied every short-lived row to RocksDB, and got keys only once it had caught up. Under full load it never did.
Since memory was all the room there was, each slow install [needed another rule](bugs/054-snapshot-starts-over.md): pins, doubling waits, respites and rations.

We had rejected a frozen snapshot because somebody must keep the log meanwhile. That is true, but a minute of the hot show is under a gigabyte, which is little for a disk.

## What is new since 3615063

- Parts of snapshots and blocks read back share one bound for the node (`RepairRoom`). There, each shard had its own.
- The archive takes at most half of what the disk can spare, and a block that is not saved frees those before it at once.
- Large blocks are synced as they are written, because [one late burst holds up the log](sieving-the-folds.md). We did not measure that here.
- Nothing is compressed, which spares a native library. Keys share their prefixes.
- A shard of under 2 MB is staged through the memtable, or a new disk would get one table for each of its shards.

## Wrong guess: no throttle would be needed

With the archive, no install is too slow. But a newcomer that *takes* less than the shard writes can never catch up, and a story demands that it is filled all the same.
So one rule stays (`Seeding`): once it has lost as much ground as a node retains, which is now 1 GiB, the shard writes a third of what it takes. The stories refused four simpler forms of it.

| tried | what the stories showed |
|---|---|
| throttle only after the snapshot | A slow snapshot left a backlog that outlasted the story. |
| throttle only while entries are streaming | A follower whose store is behind refuses appends and is asked again, so it was seldom streaming. |
| no throttle during the install | An install of 28 s left 2.7 MB for a disk that gained 25 KB a second. A newcomer that is already slow now keeps its average pace for a minute. |
| start whenever ground has been lost | A newcomer that had hung stopped all writes for 3 s. Only progress starts the throttle now. |

A voter is never waited for. It first started over as soon as it had lost ground, counting the time of its snapshot, and a sound voter then never caught up.

## Results

Three stories that were expected to fail now pass: an install of 48 s, installs that outlast every wait, and a sound voter with large folds. A voter that is always slower than its shard still stays behind.
Stories that had asserted the old harm (that a snapshot starts over, or that writes stop during an install) now assert its absence.

In one run of `bench holds --rate 40000`, a follower came back with an empty disk when the show had 2.1 million holds. It was at full strength 26.5 s after the wipe, its restart included, and every answer was right.
**It did show.** The p99 was 43 ms before, and mostly 35 to 135 ms in the seconds that we looked at during the copy. As the copy ended the show fell behind for six seconds, with a p99 of up to 1.6 s and 92,000 refusals.
That run had twice the sale's rate on ten cores, the show's thread was 82% busy on average, and the host withheld 67 core-seconds. We did not trace the end, or repeat the run at 20,000 on a quiet machine.

**Built [later](a-follower-sends-the-snapshot.md):** a follower that sends the snapshot. The owner reads it on a thread of low priority, and its loop only passes the parts on.
