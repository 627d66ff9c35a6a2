# Tracing the sale's tail

**Decision.** A rehearsal grows one object large, and goes on for longer where it got little done. A large host's compilers are nice. The JVM's flags stay, and no thread is pinned.
**The goal of 10 ms is still missed,** and the one benchmark that compared before and after was spoilt by its host.

## The problem

On the slower of our hosts the sale's p99 was 42 to 313 ms, against a goal of 10. It was set by the first two seconds and by single later ones, and [nobody knew why](carrying-the-sale.md#the-whole-sale-is-granted).

## The probe

Commit ac9af350 has it, as `bench/tails.py`. Nodes and buyers write spans to mapped files: each request, sync and run of the hot thread, and each long burst, turn and wait in a mailbox.
The script sets those against the JVM's logs and the scheduler's counts, in windows of 200 ms, and blames each request of over 10 ms on what overlaps it most.

Unless a table says otherwise, runs are the default sale for 17 to 25 s on 32 EPYC cores, one for each row, and were ended before their audits. Times are in ms. *Steal* is the cores that the host withheld.

| at 0183d12b | steal | p50 | p99 of seconds 1 and 2 | p99 of the rest | young cycles a second |
|---|---|---|---|---|---|
| as shipped | 3.9 | 284 | 753; 5,322 | 4,285 | 0.8 |
| as shipped, with a profiler | 0.1 | 2.9 | 176; 125 | 14.0 | 0.7 |
| no watchers | 0.0 | 2.4 | 122; 58 | 6.3 | 0.5 |
| data in memory, so no disk | 0.0 | 1.9 | 21; 44 | 6.7 | 0.7 |
| heaps of 8 GB | 0.1 | 3.3 | 28; 41 | 486 | 0.1 |

## What it showed

- **The hot show's mailbox got the most blame** in every run with watchers that did not collapse. Its thread was 60 to 78% busy, and the owner's loop 67 to 84%. The disk was seldom to blame, though without it the median was a millisecond less.
- **The first second is good until 0.8 s,** on a quiet host. Then, at about 16,000 holds, one turn takes 8 to 14 ms, and the hot thread meets a dozen traps in branches that only a large table takes. Its backlog reached 100 to 180 ms. The rehearsal changed its busy object every 3,000 requests.
- **In that second the loop and the hot thread wait for their cores 10 to 40% of the time,** and later 0 to 10%, though a third of the machine is idle. Our development machine, which has the same image, boots with `sched_vcpu_pack`, so we think that its kernel packs threads onto few cores.
- **While ZGC relocates the young generation,** the hot thread is 6 to 21 points busier, and a request is often several times as likely to be slow. That is 4% of the time. Marking costs little, and no allocation stalled.
- **At 3.4 s** the disk does 130 to 250 MB a second, which we take for all nodes' first drains of their stores. The first old cycle comes then too. That window has 20 to 45.
- **Now and then the hot thread is full for 0.2 to 1.5 s,** with no long turn or slow sync, and mostly with no collection or trap. Other shows stay at 8. The 486 above is one. Four of nine runs had such a stretch, at 3 to 12 s. **Its cause is not known.** The thread then waits 4 to 11% of the time for its core, so it may be moving between cores; we did not count that.
- **With four cores withheld the sale collapses,** in both runs that had that. A sync takes twice as long, and a quarter of the loop's time goes to bursts of over 2 ms.

## The compiler

All rows are of a6300368, with the longer last act, the nice compilers and the shared history that are described below, but no overtime.

| | steal | requests rehearsed | the owner's traps: first 2 s; later | hot thread's load, no collection | p99 of seconds 1 and 2 | of the rest |
|---|---|---|---|---|---|---|
| the JVM's own flags | 0.1 | 57,000 | 37; 71 | 70% | 33; 16 | 28 |
| `PerMethodTrapLimit=1` | 0.1 | 43,000 | 27; 30 | 76% | 53; 24 | 49 |
| the same | 0.6 | 53,000 | 31; 34 | 78% | 31; 106 | 54 |
| the same | 0.6 | 34,000 | 43; 40 | 77% | 151; 129 | 73 |
| the same, with threads pinned from outside | 1.1 | 36,000 | 23; 34 | 78% | 48; 73 | 16 |
| `-C1ProfileBranches` | 4.0 | 30,000 | 98; 138 | 96% | 740; 5,228 | 4,631 |

The limit halves the later traps, but those in the tables stayed. It also seems to cost a tenth of the hot thread, so **we did not take it.** The last row was spoilt by its host, and says nothing.
The AOT cache was not tried again: it [holds no compiled code](cold-start.md#options).

## The rehearsal

- Its last act has three fifths of the time, with bounds 16 times as large, and five visits of six keep to one object.
- It goes on until 120,000 requests have been answered, for at most as long again, or 10 s. Beside a live sale, a restarted node had played only 7,000. The price is a cluster that starts up to 10 s later, and a node up to 7.
- One answer in eight closes its connection. A sale dials thousands in its first half second, and compiled that code meanwhile.
- On eight cores or more the compilers' threads are nice, and the throw-away nodes ask for no short time slices.

These were not timed apart. On 20 cores of a crowded machine, with 15,000 to 20,000 watchers, one run each, and other commits between them:

| | holds a second | requests rehearsed | in the first 2 s: C2's compilations; traps | of those, in the tables' rows and pages | p99 of seconds 1 and 2 |
|---|---|---|---|---|---|
| before | 16,000 | 12,000 to 24,000 | 308; 75 | over 20 | 496; 3,201 |
| after, given 33 s | 15,000 | 120,000 | 81; 40 | none | 39; 45 |

So volume reaches the tables' branches, and leaves C2 a quarter of the work. The second run had more time than a node gets by default on so few cores, and its later seconds were as bad as its first. Trust the counts, and not the waits.
What is left at 0.7 s is in the calls: a dial that is turned away, and the backlog that follows. A stub that turns connections away would rehearse it.

We then ran c45817ab and ac9af350 in turn, for 32 s each, on a host that withheld 5 to 20 of its 32 cores. All seven sales collapsed, with a p99 of 22 to 34 s. Before, a node rehearsed 197, 3,720 and 2,266 requests, and after, 22,144, 12,468, 29,908 and 60,317, mostly with less steal.

## Pinning, which is not in use

A kernel that wakes another thread on a busy one's core soon moves one of the two, away from its caches. In bb92ebb4 a loop or a hot thread that is over half busy pins itself where it is. It lets go when it waits a quarter of the time, so processes need not agree on cores.
Settings took turns every 1.5 s within the second of the sales above:

| | p50 | p90 | p99 |
|---|---|---|---|
| free | 6.7 | 28.8 | 62 |
| the hot thread pinned | 6.6 | 20.2 | 49 |
| busy loops too | 4.7 | 15.3 | 47 |

The run that was pinned from outside points the same way. Despite its steal it had the best later seconds of its table and no unexplained stretch, and its connections stayed on the loops, which saved about a core.
But that is two runs, and the trial on a quiet host was the spoilt one. A thread that a pinned one starts also inherits its one core, which that commit undoes only for the threads that carry requests. [Three later pairs of runs](timing-the-release.md#pinning) showed no clear gain.

## Watchers

In a sale of 16 s, pushes were 80% of the feeds' threads, all in the kernel: 15.5 µs each, which is [the floor](what-a-crowd-costs.md#the-floor). Of the 0.5 to 0.8 cores beside that, encoding changes took 45%, listing whole maps 25%, and decoding history 6%.
Each joiner needs one message of its own, so joiners cause more encodings than the cohorts do.

Each slow watcher also had all the changes that it lacked decoded for itself, under the feed's lock. Decoded steps are now kept weakly, so a wave of laggards shares them.
**Wrong guess: that those waves were the bad seconds at 7 and 15 s, and most of the encoding.** We had only read the code. In sales of 17 s the change moved neither figure. It stays, since a test shows that the work is shared and laggards fall further behind in a longer sale. Its gain there is not measured.

## Other wrong guesses

- That C2 takes nine cores on the owner in the first second. The probe had counted a new thread's whole life in one window. It takes one to four.
- That a larger heap would show what the collector costs. That run had the worst stall of all, between two cycles.

## Not done

- A long sale, for stalls and growing memory.
- `-XX:-ZProactive` and a tenuring threshold of 1, for fewer and shorter relocations.
- Whole views at their cohort's version, so that a joiner needs no message of its own.
- Spreading the nodes' first drains over time.
