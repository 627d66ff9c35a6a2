# Encoding a turn's rows as it commits

**Decision.** A turn's small rows are encoded into their section as the turn commits (`EncodedRows`), and a short key is two words with no array. A map's rows leave room to grow.
The stored and sent bytes are the same. **In a meter, this and the smaller steps below take 8% off a hold on a fast core, and 11 to 15% on a slow one. The goal needed 28%, and is missed.**
No sale was timed for these steps alone: on 20 cores that it shared with its load, one build's rate swung by half from second to second.

## The problem

[The profile is flat](where-the-time-goes-on-one-machine.md), so we looked at instructions: `perf` on the show's thread in an overloaded sale of five nodes on 20 cores, with the compiled code read back from the process.
A fifth of the samples lie on some 60 instructions, nearly all loads, and the rest on thousands of instructions, none with over 0.15%. Those loads say that **whatever the thread has not touched in the last few dozen holds has left its caches.**
That was so for a filter's segment of 4 kB, for the headers of the 123 blocks of seats, and for a batch's own keys and values by the time that it was sealed. A hold makes 7 to 10 kB of garbage, and the core is often shared with another of the host's threads.

## The meter

`simulate engine`, changed to time only the show's turns, with the sandbox's checkpoints, real clocks, refusals, tickets, reads and listings. One JVM for each build took turns on one core, every 30 ms, and a figure is the median of 70 to 150 ratios.
Two JVMs with the same code mostly agreed within 1%, and at worst within 5%, so **a step of under 3% is not shown by itself.** Each step's figure is from one run. A hold took 9 µs there on a fast core and 21 on a slow one. It has no misses between cores, and no RocksDB.

## What each step gained

| each on top of those before it | fast core | crowded core |
|---|---|---|
| a key of up to 16 bytes has no array | 1.8% | 3.1% |
| a key is hashed once for its ring and its filter; rows leave room to grow; pages are found without branches | 1.0% | 2.2% |
| Larkfield finds a charge's hold by its version; the codec and JSON dispatch less | 1.5% | none |
| rows are encoded at the commit | none | 5.4% |
| a busy show's seats are one array; a filter's small segments and a request's other parts are fetched ahead | 2.4% | |
| 32 events are fetched ahead, not 16; the kinds of keys are constants | 1.8% | |

| against 60317689, or 2d95dd09 in the last row | a hold took, µs | all the steps | with the cheaper timers, calls and messages too |
|---|---|---|---|
| a fast core | 9.6 | 7.6% less | |
| a slow core | 21.4 | 14.7% and 15.6% less | |
| a mostly slow core | 17.7 and 19.0 | 10.5% less | 14.8% and 18.7% less |

**One step lost,** and is at d28765c8: a row was written at once if it had just been read or came last, and buffers were sized exactly. It gave 17.2% and 14.7% in the slow core's run, which is no clear gain.

In profiles of real sales, the commit and the seal together fell from 23.6% and 22.5% of the thread to 20.8%.

## The design

[Before](a-second-stage.md), a section kept each key and value until its seal, so that a later write could replace an earlier one. Now a later write of the same length overwrites the earlier one's bytes.
One of another length, a value of over 512 bytes, and a key without a label are kept until the seal as before. So a value that keeps changing its length is logged twice in a batch at most, and a large one is not copied again.
Only an object whose batches have had 64 rows keeps its buffers, and they count in its weight. `SectionTest` holds sections to a model, and the plant `first-write-wins` shows that seeds notice a lost overwrite.

## What it costs elsewhere

`bench/untuned.py` against 60317689, p50 in ms, before and after. The first run had the step that lost, and both had other changes of that day.

| | first run | second run |
|---|---|---|
| a chat's line | 2.87; 2.72 | 2.70; 2.47 |
| 50 lines read | 1.57; 1.67 | 1.44; 1.52 |
| 100 gets in a giant object | 4.77; 5.11 | 3.80; 3.97 |
| 100 scans of 10 there | 6.41; 6.48 | 5.55; 5.49 |
| 1 MB written | 16.2; 16.6 | |
| 1 MB read | 7.48; 7.56 | |

So two kinds of read were 4 to 7% slower both times. We did not trace it. A short key must now make its array when the store or a scan asks for it.
In `simulate engine cold` the garbage and the logged bytes are the same. The worker took 41 and 48 µs before and 47 and 62 after, on cores of different speeds: 4.9 and 4.6 times the loop's time before, and 4.4 and 4.5 after.
A show's seats become one array once a quarter of their blocks exist, so the largest takes its megabyte after 31 scattered holds, and not 123. As before, an instance is charged for that only when it is next made.

## Flags, again

Against ZGC as it is, on the same meter. None was taken.

| | time |
|---|---|
| the Parallel collector, which [its pauses rule out](huge-pages.md) | 12% less |
| generational Shenandoah with compact headers | 5% more |
| compact headers; no unrolling or vectors; short copies inlined; deeper inlining | each within 1.5%. The first three together were 4.6% less in one run |
| `prefetchw` for new objects, in place of `prefetchnta` | from 2% less to 2% more, in four runs |

## Wrong guesses

- **That the bug fixes between 2d95dd09 and 60317689 had made a hold dearer.** The earlier build took 4% less in a first run, and then 1.3% more and 0.5% less.
- **That short copies were dear in themselves,** since `arraycopy` is 5% of the thread. Its samples lie on its first load: the source is in another cache line, or was only just written byte by byte.
- **That some cold methods were hot.** The profiler gave 3% to `Show.refuse` and 2% to `Hold.heldAtOf`, and gave the same share to another line in the next run. Those are misses elsewhere in the same compiled method.
- **That garbage had a large source.** The largest is the section itself, with 7%.

## What stands in the way

These are shares of the thread in an overloaded sale, with the first four steps.

| | share |
|---|---|
| timers, calls and messages, with their rows | about 30% |
| the tables and the section, for eight writes a hold | 11% |
| fetching ahead, which is the price of the misses that it overlaps | 8% |
| JSON, four documents a hold | 7% |
| reads of RocksDB: half are repeats that come late because the show is behind | 6% |
| the codec, nine values a hold | 5% |
| seats | 4% |

Outside the first row, we see no step of over 2%. Two that we did not build: longer batches while a show is far behind, which could save 2%, and keeping a refusal's template in memory, which could save 0.4%.
Another thread could now take even less than before, since the seal is under 1%. A hold of 8 µs on a slow core needs a show that is several objects.
