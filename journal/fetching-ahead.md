# Fetching the next turns' memory together

**Decision.** Before a busy object's next sixteen turns, its worker fetches their events, the slots of their request keys, and the rows and timers that their answers will probably read (`Lookahead`).
In a sale that takes 7% off the thread. [Two](the-turns-machinery.md) [earlier](rows-that-die-young.md) tries had gained nothing.

## The problem

By the lines of a profile, about a quarter of the show's thread is a first touch of memory: some sixteen for a paid hold, one after another. A C program on the same virtual EPYC, busy with other work, shows their price.

| chains followed at once, through 512 MB | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| ns a step | 331 | 148 | 66 | 29 | 18 |

One chain through only 4 MB took 234 ns a step, so the shared cache is of little help. Writing new memory took 57 ns a kB, which makes all of a hold's garbage half a microsecond.
So **one miss is 2% of a hold, and sixteen together cost no more than one.** Java has no prefetch, and a load holds up all that follows it once the processor's window is full. Misses therefore overlap only within a very short loop.

## The design

- An event lists its parts by their distance from it, into one array. Listing a part does not touch it. A loop of a few instructions then loads them all (`Parts`).
- A request names its key's row. Its ring's bucket and its filter's words are fetched, after all hashes have been computed.
- A call remembers the entry that its turn put into a busy map, and the hash of the newest young timer. Its answer usually reads the one and cancels the other. That costs an open call of a busy object about 90 bytes, which its weight does not count.
- With fewer than three events in a queue, nothing is done. A wrong guess costs only time, since no turn can see any of this.

## What it gained

Two JVMs with the same code differed by up to 7% here, so one node drew its design anew every 17 ms, and added up the worker's CPU and turns for each. These are overloaded sales of 30,000 holds a second on five nodes, which shared 20 cores with the load.
Each figure is the mean of nine or ten stretches of 150,000 turns, in µs a turn. Compare only within a row.

| | none | the events | and their rows and timers |
|---|---|---|---|
| each event loads its own parts, a step at a time (3a0df287) | 12.84 | 12.86 | 12.45 |
| **one short loop loads the parts of all** | 13.85 | 13.52 | **12.93** |

The first row is what the earlier tries met. A call to each event, with its type checks and the collector's barriers, is so long that a part still cost about 80 ns.

## Misses that were removed instead

These were not timed alone. Shares are of the thread, in one profile of a sale before and one after.

| change | before | after |
|---|---|---|
| A ring indexes its records only when it is searched, so a table that is seldom read never touches its index. | 2.6% | 1.2%, and 0.5% in searches |
| A ring and a hashed table know their highest key (`HighWater`). A name that ends in a rising number is then seen to be new at once. | 2.3% | under 0.6% |

## What is left

Larkfield's map of seats is a megabyte, and each hold and each answer touch it at random. The runtime cannot know where before the handler runs. We put that at 6%, though the profiler blames neighbouring lines for most of it.
