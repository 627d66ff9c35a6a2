# A fuller rehearsal, and a compiler that finishes it

**Decision.** The [rehearsal](cold-start.md) does all that a sale does, and gets 120 core-seconds where nodes share a machine, in place of 75. The compiler keeps its own settings. A node on a large host uses seven eighths of its heap.

## The problem

In a sale's first three seconds the compilers took 6 to 9 cores. We counted why, with `-Xlog:jit+compilation=debug,deoptimization=debug,class+load=info`.
Three nodes and their load shared ten cores, for a sale of 6,000 holds a second with 3,000 watchers. Each row is one run, and the engine changed between the rows, so trust the counts and not the waits.

| | core-seconds a node | requests rehearsed | in 5 s of the sale, on each node: compiled first; again; thrown away | C2's cores, seconds 2 to 4 |
|---|---|---|---|---|
| the old rehearsal | 50 | 25,000 | 222 to 338; 48 to 84; 27 to 62 | 2.8 |
| the fuller one | 50 | 12,000 | 243 to 259; 31 to 48; 12 to 43 | 3.1 |
| the same, longer, with less inlining on two nodes | 83 | 35,000 to 51,000 | 40 to 125; 12 to 31; 3 to 16 | 0.26 |
| the same, with `InlineSmallCode=1000` on all | 83 | 29,000 to 39,000 | 34 to 120; 18 to 28; 3 to 13 | 0.51 |
| the same, longer, with a profiler on | 100 | 44,000 to 52,000 | 47 to 93; 16 to 21; 8 to 12 | 0.74 |

The settings that we ship, 120 core-seconds and no such flag, were not run here. No run showed a first second within 25 ms: the best was 34.

**Wrong guess: that the script was what lacked.** A fuller one halved what is thrown away, and made the sale worse, since C2 was further from done when it ended.
C2 takes half of the rehearsal's CPU, and used 37 core-seconds for about 3,400 methods. The traffic that shows it what to compile needs as much again.

## What the rehearsal gained

These come from 3615063. The node adds them to any application's visits:

- One keyed request in 64 goes to two nodes at once, and one call in 50 gets a 500.
- Every 200 ms one loop stops for 15 ms, so that queues and large batches form.
- The throw-away nodes checkpoint after 1 MB and cache 2 MB, so they evict, load and read RocksDB.
- Busy objects' ids differ in length, so buffers for keys grow.

Watchers now also come in groups and read what they are sent, and 512 calls may be under way. At 128, the code for a pool's 65th connection was first met in the sale.
Larkfield's visits have listings, accounts, large parties and hundreds of quiet shows.

## JVM flags

C2's time is from one rehearsal in which each node had other flags. A turn's time is from `simulate engine` under ZGC, with the variants side by side on a crowded machine, where two equal runs differed by 6%.

| flags | C2's core-seconds | a hot turn |
|---|---|---|
| the JVM's own | 37 | |
| `MaxInlineLevel=7`, `FreqInlineSize=150`, `InlineSmallCode=1200` | 21 | 6% slower |
| `MaxInlineLevel=4`, `FreqInlineSize=70`, `InlineSmallCode=600` | 13 | 23% slower |
| `InlineSmallCode=1000` | 28, in another run; in the engine's benchmark, 45% less | 8% slower |
| `MaxInlineLevel=9` | in the engine's benchmark, 25% less | 10% slower |
| no speculation (`PerMethodTrapLimit=0`) | | 30% slower |
| compact object headers | | no faster, and 9% less garbage |

We first took `InlineSmallCode=1000`, believing that its price was noise. On a later engine, two runs of each gave 14.4 and 15.5 µs without it, and 15.8 and 16.5 with it, for only a quarter less compiling.
The hot turn is the sale's bottleneck, so the flag went, and five nodes on 32 cores rehearse for 19 s. With that flag, G1 with huge pages took 13.2 µs, and generational Shenandoah 14.9 without them and 18.8 with, in one run each.

**The heap.** With a soft maximum of 1 GB, the hot owner collected every two seconds at only 6,000 holds, each time from about 860 MB to 350. At 1,792 MB that free part is over twice as large.
With no soft maximum, one cycle began at 94% of the heap, too near a stall. `cluster` keeps to half unless each node has four cores, so laptops and tests touch no more memory than before.
`ZFragmentationLimit=1.5` is taken from 3615063, which needed it on 32 cores. It was not measured alone.

## What is still compiled in a sale

- Code that runs once a tick or a batch, which needs 5,000 calls like any other.
- Branches that only volume takes, since an act lasts three seconds: a full log buffer, a shard with much unapplied, a thousand objects used once, a second thread for calls.
- The protocol's codec, at the first message about a shard's heat. The throw-away cluster has no balancer.
- Streams and collections that the first scrapes of `/metrics` show new classes to, and the contended paths of queues.

## Not built

**Warming on after the node has opened its port.** In a rolling restart the first client comes at once, and the rehearsal would then take cores from real requests, which warm the node anyway.
A restart keeps its 7 s, which is 112 core-seconds on a host of 16 cores.
