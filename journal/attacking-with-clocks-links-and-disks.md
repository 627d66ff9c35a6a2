# Wrong clocks, cut links and full disks together

An independent test of clocks, links and disks, at 2d95dd09. Earlier tests had tried the three apart, and had never carried sockets and deferred replies across a restore into more shards.

**No running or restored cluster lost a confirmed write, or answered wrongly.** Six bugs were found, all by reading the code and then staging them on unchanged nodes. Four come from one habit: a time that a wrong clock gave is kept after the clock is right.

| bug | runs that failed | its control, which passed once |
|---|---|---|
| [Clocks that were wrong for 3 s erase the backup's past](bugs/a-corrected-clock-erases-the-backups-past.md) | 3 of 3 | one wrong clock |
| [A cut-off node's clock drops writes from the backup's moments](bugs/a-cut-off-nodes-clock-drops-writes-from-the-backup.md) | 2 of 2 | no cut |
| [A corrected clock fills the disks](bugs/a-corrected-clock-fills-the-disks.md) | 2 of 2 | a right clock |
| [A corrected clock shuts an object](bugs/a-corrected-clock-shuts-an-object.md) | 2 of 2 | a right clock |
| [A joined wait forgets its answer](bugs/a-joined-wait-forgets-its-answer.md) | 2 of 2 | joined at once |
| [Exhausted disks hide deferred replies](bugs/exhausted-disks-hide-deferred-replies.md) | 2 of 2 | disks that are only short |

## What held

`faults/outside/rooms/check.py` has eight objects note each turn in a diary. Clients write, repeat keys, read, wait for replies and keep sockets. All that they see is compared with the diaries.
Each round of faults overlaps clocks that are up to a day wrong, disks with 0 to 200 MB left, a cut, and often a kill or a pause. All runs had four cores, mostly beside another cluster.
The judge was tried on eleven made-up faulty records, and caught each.

| seed | nodes | seconds of faults | lines of the diaries | sockets |
|---|---|---|---|---|
| 1 | 3 | 60 | 9,473 | 65 |
| 2 | 3 | 330 | 48,385 | 216 |
| 3 | 4 | 330 | 50,953 | 233 |
| 4 | 3 | 240 | 33,362 | 178 |

With `--restore`, seeds 1, 2 and 5 each backed ten shards up both ways. The last two first had `--faults disk,cut,process`, for 30 and 20 s, and seed 2 had four nodes.
The six restores went into 10, 30 or 640 shards, and at least three of them then met a kill. Each inherited 15 or 16 sockets, and 149 to 184 waits.
Every close was handled once, every wait ended once, and every old key got its answer. No close took over 22 s, which is judged only where no fault follows.

Four sockets that were talking, and two idle ones, outlasted 40 s of exhausted disks, half of them with a killed owner. No message was lost or repeated.

## Runs with no verdict, or another one

- The first two runs lacked `aiohttp`.
- The joined wait was first tried with libfaketime on the monotonic clock, under which no cluster started. `staging/skip.c` took its place.
- The cut-off node's script first read the newest moment, and passed: that moment is whole, but dated tomorrow. It now asks for a time.
- The pruner's script passed twice while it moved the clocks in the backup's first minute, before the nodes had renewed their claims. A run with the default retention was stopped, since it would have needed hours.

## Leads

All were only read.

- A socket's close that is saved under a fast clock, and not yet handled as the clock or the owner changes. The window is small unless the handler is slow.
- A request may pass an overdue timer whose retry was stored under a fast clock, once its object has been reloaded.
- A timer's rest (`TimerLane.restUntil`) sets an alarm that `Waker` does not bring forward when the clock goes back. Its timer may then sleep until a request comes.
- A call that is made under a fast clock dates all later calls of its lane as late. Plain timers then guard calls that were made after their time.
- A reply that is deferred under a fast clock can outlast its own row.
- `KeyDates` may fill the gap over the present. That needs most clocks to be fast at a change of generation, and over eight spans.

Not tried: a restore onto short disks, a backup under wrong clocks beside other faults, five replicas, and reads from a view under these faults.
One thing widens a [known bug](bugs/reads-wait-on-an-exhausted-disk.md): an object with a socket has the sweep's timer due, so it refused reads on exhausted disks though its author had set none.
