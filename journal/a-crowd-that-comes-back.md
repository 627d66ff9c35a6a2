# A crowd that comes back

**Decision.** An owner that sees refused keys return lets half a second of work queue (`Returns`). An entry node counts each return that it sees as one at every other node, and rations its refusals by that (`Throttle`).

**Shedding no longer keeps a sale down that its host can carry. A host that cannot carry it still ends at 30 s.**

Figures are from a crowded machine, whose speed changed twofold within the hour, and from one run each. Only runs that say so were audited.

## The problem

A sale [collapsed 12 s after its owner was killed](faults-at-the-full-rate.md#the-collapse-is-older-and-needs-a-slow-host), and never recovered. We ran 957e62d9 on 18 cores, and counted refusals by reason in each second.

| seconds after the kill | 429s a second | answers a second | the owner's turn threads, cores |
|---|---|---|---|
| 3 to 12 | none | 18,000 | 0.65 |
| 14 to 26 | about 50,000, of which 97% were `throttled` | 5,700 | 0.2 to 0.4 |

**The trigger was the end of the new owner's ten seconds of grace.** Wrong guess: that it was the old owner's return. That node took no client and no shard for another 15 s.
Its restart only takes the cores with which the backlog would have been worked off in time. Any other start of shedding did the same, such as a cold start with no fault.

Two things then kept the sale down.

- **Refusals filled the host.** A browser repeats a 429 at once, at any node. There it was a newcomer, and newcomers were [refused at once](overload-at-the-full-rate.md#who-is-refused). So there were some nine refusals for each answer, where two had been meant.
  Two thirds of HTTP's threads' time was the kernel's, and the buyers' own threads paid again. [An older rule](ending-an-overload.md#telling-a-crowd-that-leaves-from-one-that-returns) had allowed for this, and no test with several nodes guarded it.
- **The short queue starved the show.** On a full host the loop or the worker waits 40 to 100 ms for a core, and only 256 requests were admitted for each such wait. The refusals made those waits longer.

Wrong guess: that a crowd was being held to the pace of its calls. In a traced collapse, every refusal by the owner that we looked at was for the queue's length.

## What each cure gains

Four nodes and their load on nine cores, at 14,000 holds a second, which was too much. The rule was switched every eight seconds within one run, and each had two to four turns.

| rule | served a second | 429s a second | other shows' p99, ms |
|---|---|---|---|
| as it was | 6,600 | 43,000 | 289 |
| the target rises while shedding costs answers (2a4a352d) | 7,200 | 47,000 | 301 |
| **entry nodes allow one futile refusal for four answers** | 10,800 | 10,000 | 157 |
| both | 12,300 | 9,000 | 163 |
| nobody is refused | 15,900 | 0 | 245 |

A sale takes most of its show, so even a loss of a fifth never ends. Refusing nobody was best, but a crowd that *leaves* must be shed, or its queue only moves outside a proxy's pool.
So the owner samples 256 refused keys. If a third of them return within 10 s, it allows the long queue for a minute. Behind a pool that is the last row, and without one the queue is still bounded.

**It needs the entry nodes' rule.** Alone, in a surge on a much slower host, it never reached its verdict: refusals stayed at 30,000 a second. We take it that the sampled keys drowned in the backlog.
By itself it was otherwise measured only in `CoDelTest`'s starved host, which serves over 1,100,000 of a possible 1,200,000, and served 221,000. In `ThrottleTest`, five nodes give under 75,000 refusals for 150,000 answers, and gave 885,000.

## Before and after

Four nodes on nine cores, with 4,000 connections. At 8,000 holds a second the provider takes 500 ms, so that its slots are as full as in the real sale. All buyers keep coming back.

| fault | 957e62d9 | with both cures |
|---|---|---|
| the owner killed, at 9,000 a second | collapsed from the cold start. p99 32 s at the end; 1.3 million 429s | worst second 2 s, and 80 ms at the end; 5,000 429s, all in the cold start |
| a majority paused for 10 s | collapsed before the fault. 3,000 to 4,000 calls a second after it | 12,000 calls a second, and calm 48 s after it was back. Some buyers gave up |
| five times the rate for 3 s | not run | 13,000 answers a second, about all that the provider carries. Calm after 38 s |
| the owner paused for 15 s | not run | the median wait rose to 2.5 s at its waking, and was back 9 s later, with no 429 |
| the owner killed, at 8,000 | not run | a stall of 774 ms, no 429, and a p99 of up to 2.3 s while it restarted |
| then a follower paused for 10 s | | a stall of 88 ms, and no 429 |
| then a follower wiped | | a stall of 255 ms, 29,000 429s, and full strength after 31 s |

The last three were one run, which was audited, and every answer was right. All rows but the first also had [the cures for a backlog of calls](when-the-provider-returns.md). **No row meets its goals for waits.**

**The full rate proves less.** On a quiet machine of 32 cores neither commit collapsed (one run before, two after). The audited run after had no 429, and every answer right.
On our 18 cores the new code ended at 31 s, twice. But by then both commits answered only about 9,000 a second there while refusing nobody.

## A crowd that leaves

The short queue costs this crowd too. We offered 20,000 to 22,000 requests a second, and switched rules within each run.

| rule | answers a second, against the plain target | other shows' p99, ms |
|---|---|---|
| nobody is refused | 18,500 against 12,500 | 191 against 112 |
| the target rises while shedding costs answers (2a4a352d) | 14,700 against 12,500 | 153 against 112 |
| it is always 50 ms of work | 14,600 against 11,600 | 194 against 133 |
| it bridges the longest recent stall (26fd078b) | 13,900 against 12,600 | 102 against 95 |

None was kept. The rising target was flattered by following the turns with no refusals, and left to itself took the capacity for 7,000. The next trades other shows' waits for grants.
The last is within the noise: a version that did nothing, by mistake, had 12,600 against 11,600.

## The benchmark hid it

Each second's line counted buyers who gave up as answered. So after 30 s a collapsed sale seemed to answer its whole demand. That is mended, and final reports were right.
**In older entries, distrust a second's rate wherever the p99 is over 30 s.** The rates above from such seconds are the nodes' own counts, but for the last of the first table, which is a little too high.

## What is left

- Behind a backlog of tens of seconds, too few sampled keys may return in time, and only the entry nodes' rule acts. Requests without keys get neither cure.
- A crowd that returns is still held to the pace of its calls, by about one refusal for each answer. In one run with a backlog of 200,000 calls and a lower cap at the provider, buyers stayed 2 s behind for 30 s. We suspect that rule.
- **A node that restarts is now the worst of a kill.** On the quiet machine the nodes took 19 to 20 cores meanwhile, and the worst second's p99 was 210 ms before, and 480 and 1,070 after. We would try keeping its rehearsal to a few cores.
- When a paused owner wakes, the provider's slots come free, and the show serves few requests for 2 s with its thread busy. We suspect the backlog's answers and expiries.
- Feeds and their watchers kept 4 of 18 cores while buyers starved.
