# After an outage, clocks that disagreed dated writes early

**Fixed.** No date stands for a moment whose last writes were dated before a majority had borne the time out.

**Found by** the backup's owner, by reading, for two nodes of three. Then by 10,000 seeds of `simulate --backups`, of which one in 190 failed, most of them for this.

**How it showed.** All nodes were down for a minute. Two came back, one with a slow clock, or all with most clocks slow. `--at` a time in the outage then gave writes that were made after it.

**Cause.** With no majority for a later time, it ran on from the one on the disks. Two nodes cannot know which of their clocks is wrong, so no date is right in both cases.

**Fix.** The time is *settled* once a majority's clocks are within a second of it. Until then, an owner that hears a clock which is further off marks its stamps as in doubt, and logs a clean one when the time has settled (`DatedShard`).
The mark is a row of the shard, so it outlasts takeovers and reaches bases. A moment that was asked for by its date is refused if a shard's last stamp has it (`Moment`). The newest moment, and one that is asked for by its name, are given as before.

A node that has not yet read any shard's record counted as a cluster of one, so its own fast clock was a majority. It now has none.

| not taken | why |
|---|---|
| go by the faster clock | It is as wrong, and a moment then lacks writes |
| vouch for nothing until the third node comes | The stamps would stay early, and the backup would stand still when it is needed most |
| an era with an absurd date | The stream would print that date. And a side of a partition that knows the time would give dates that lack the other's writes |
| trust the clock that is not behind the disks | It helps only if the error is longer than the outage, and is a second rule |

**Cost.** Those dates are refused even if the slower clock was the right one, and only after the shards have been read. One byte in such a stamp, and one entry for each such shard. Format 15 keeps out the commands that would not refuse. The mark is written in any format, since earlier builds read no further than the time.

**Tests.** `BackupClockStoriesTest.twoNodesWhoseClocksDisagree…` and `norDoMostClocks…`, and `LogClockTest`. One seed in five now stages it (`Ambushes`), and seeds catch the plant `undoubted-date`.
