# Young timers, and rows that pass

**Decision.** A busy object keeps its newest timers in a ring, and gives the log their rows already encoded. A table that is much written and seldom read, as request keys are, keeps its writes in such a ring until the store has them. The stored format is unchanged.
**The aim of 11 µs a hold is missed.** The show's thread is a sixth to a fifth cheaper, which carries 40,000 holds a second on a fast host and not on a slow one.

## The problem

A paid hold took the show's thread 19.6 µs on a fast core and 35.5 on a slow one, so one show could not carry twice its sale. Tables, keys and queues were 11 of the 19.6.
Most of that was spent on rows that nobody reads: a timer's two rows are written, hashed or sorted, deleted and cleaned within a second, and a request's key is hashed, and then evicted row by row.

## The ring

`RowRing` appends a record to a chunk, and chains it from one word of a flat index. The oldest chunk leaves whole, and the index is not told: a search stops at the first position that has left. Nothing is ever removed singly, cleaned or moved.

## Young timers

| question | chosen | rejected, and why |
|---|---|---|
| What does the log get? | The same two rows as ever, and their deletions. | One record for each batch. It needs a format, and a replay in takeovers, snapshots, backups and `inspect`. Encoded straight into the section, the four changes cost the thread little. |
| How do the tables not find them in the store? | Every read of the store skips a name that is young, or whose end the store may lack (E9). | Telling the tables of all deletions before any read, as calls do. Timers' tables are read at each expiry. |
| Who may have them? | An object earns room for one with each timer that it cancels, and loses room for 16 with each that has to be listed. | A threshold of open timers. With payments off no timer is cancelled, and all would be written twice. |
| When is one listed? | When it keeps six records in memory for each young timer, at its own time, after 8 s, or when it is set again. | After two seconds. A show that is behind by more would then pay for both designs. |

## Rows that pass

A table used to set its writes aside after 32,768 without a read, and one read ended that. So only Larkfield's pages of seats ever did, and no seed of the simulator.
Now reads search the ring. Request keys pass as soon as their table is busy. Another table does while under one read in 16 writes would need the store, and until it is scanned.
What counts as busy follows the object's cache (`Limits.busyRows`), which the simulator draws, so its seeds reach both designs. `young-unlogged` and `passed-too-soon` are their plants.

## What each change gained

A virtual core changes its speed by nearly half, so rounds that were run in turn differed by more than any of these changes. Each table is therefore one JVM that ran `simulate engine hot` for several builds at once, with all their threads on one core. Times are the worker's µs for a paid hold, the median of four or five warm rounds.
That workload has no tickets and no reads, and its store is a tree on the same thread.

| build | µs | against the line before |
|---|---|---|
| before | 18.6 | |
| young timers, with logged rows encoded at once | 16.2 | 13% less |
| rows that pass | 16.6 | **2% more** |
| no pattern for a plain path, no scoped value without a map | 16.0 | 4% less |
| the queues are asked once a batch; a filter takes a passing key at once | 15.7 | 2% less |

Rows that pass gain nothing there, since a table that is never read was already set aside. They are kept for the sale, whose few reads of seats had ended that, and because the simulator reaches them. Their gain in a sale was not timed alone.
Asking the queues was 9% of a sale's profile, where some timer always waits for an answer in transit, and is now 5%, most of which is the mailbox.

| tried on the last of those | µs | without | |
|---|---|---|---|
| a record whose constructor only settles nulls and lists is not read back | 14.0 | 14.9 | in use |
| a ring keeps its index and large chunks while the store empties it (e1e98005) | 14.9 | 14.3 | lost |
| **no rows at all in the log for timers, calls and messages** (8a91aafd) | 15.9 | 15.9 | a bound |
| no tables at all for request keys, pages and holders | 14.6 | 15.9 | a bound |

So **one record for each batch can save the show's thread nothing that we can measure,** and we did not give it a format. It would still spare the log and the stores.
The changes that a feed keeps for readers' copies are now packed. Fetching them one by one was about 2.5% of a profile, and the change was not timed.

## Whole sales

These had five nodes, HTTP/2 and no watchers, on 32 cores. The later build has other work too. *Probe* is the mean time of the meter's fixed sum: about 0.9 µs on a fast core.

| build | offered | granted | p99, ms | µs a grant | probe | steal, s |
|---|---|---|---|---|---|---|
| 2bfdb637, 14 s, slower host | 25,000 | all | 32; 35; 55 | 35.8; 33.6; 36.7 | 1.49; 1.33; 1.56 | 8; 0.3; 29 |
| 7f910c6a, 30 s, in turn with that | 40,000 | 33,222; 31,552; 36,793 | 14,418; 18,612; 4,162 | 29.7; 31.3; 27.0 | 1.46; 1.61; 1.30 | 6; 69; 2 |
| with the settled records, 22 s, faster host, once | 40,000 | 40,017 | 144 | 22.9 | 1.04 | 17 |

The last was profiled from its tenth second, and shared its host with some builds. Of the seconds 0, 3, 6 and 9, the p99s were 22, 18, 11 and 12 ms, at 21 to 25 µs a grant. Every answer was right in all seven.

## Where the thread's time goes now

The show's thread is still the limit: in that profile it was over 90% busy, and the owner's loop and busiest thread of calls about half.

| | share |
|---|---|
| committing a turn to the tables, the section and the batch | 13% |
| setting and cancelling the timer, with the first touch of an answer's call | 15% |
| making, decoding and ending the call, with its JSON | 11% |
| the request's key | 9% |
| writing and finding the hold | 8% |
| seats and the feed | 8% |
| tickets | 5% |
| the request's and the reply's JSON | 5% |
| the mailbox and admission | 6% |
| reads, listings and readers' probes | 7% |

Nothing is over a sixth. By the methods that have them, we guess that a quarter of all samples are first touches of memory that is 200 ms old or another core's. [Fetching that ahead](the-turns-machinery.md) and [a second stage](rows-that-die-young.md) have both lost before.
A stage that took all of committing and sealing could save a sixth at most, before it paid for its hand-off. It was not built again.
