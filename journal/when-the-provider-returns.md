# When the provider returns

**Decision.** A time-out's calls join their object's backlog. The backlogs of a crowd of objects start slowly. A backlog's answers read the store by the page.

**The goal is missed.** It was the same p99 as without the outage. In one run, a sale of 14,000 holds a second kept answering, at a p99 of 40 to 400 ms while the backlog drained. That was 10 to 45 ms during the outage.
With a takeover too, the full sale [still collapsed](#at-the-full-rate) before the last of these cures.

## The problem

After a 30 s outage the hot show [answered nobody for up to 10 s](overload-at-the-full-rate.md#when-the-provider-returns). It had three causes, and each hid the next.

1. **Refunds.** Holds go on expiring for ten seconds, and each refund went out as a new call. That doubled the calls and answers, and took half of the slots from charges. Late timers then held back all requests.
2. **Seeks.** An inherited call's answer sought the store for its hold, for its timer, and for any timer still blocked by it. The last took 55 µs, to find nothing.
3. **The other 20,000 shows.** Each had a window of its own, so all their 150,000 calls went at once. The servers went from 10 cores to 20. We looked at the hot thread for too long, and saw this only in a whole sale.

## The hot show by itself

Three nodes and the generator on nine cores of a crowded machine: 14,000 holds a second over HTTP/2, few other shows and no watchers. The provider is down for 20 s, and the owner is killed 6 s into that.
**Each row is one unaudited run, and the machine was noisy:** the first two rows differ more than their code does. Waits are the p99s of single seconds, in ms. Just before the return they were 5 to 20.

| | first two seconds | until the expiries end | the next ten seconds | calls drained a second, then |
|---|---|---|---|---|
| before | 258, 428 | 64 to 215 | 16 to 93 | 3,600 |
| `ReadAround` for numbers, and a first try at blocked timers | 301, 498 | 375 to 3,310 | 4,325, falling to 30 | 3,800 |
| **refunds join the backlog** | 261, 274 | 14 to 75 | 25 to 90 | 5,800 |
| and the second row, and a window that restarts at 128 | 73, 25 | 24 to 57 | 30 to 112 | 5,100 |
| and **`BlockingCalls`**, and **`ReadAround`** for decimal names | 272, 182 | 16 to 97 | 15 to 132 | 7,900 |

At 18,000 a second, which those cores barely carry, two runs from before had a p99 of 5.6 and 13.6 s when they ended, 18 s after the return, and rising. With only the refunds' rule it peaked at 1.5 s, and was under 80 ms from the fifteenth second.

**Which calls wait.** Those of a timer's turn that sets no other timer, and only while their object has calls for that destination on disk. Nobody is waiting for them. A retry with a time-out of its own still goes first.
Our first rule looked only at the call's own kind, and a show whose holds had all been in doubt has no refunds on disk yet.
An earlier try (ac949d6e) had seemed to fill the backlog. It does peak higher, by arithmetic at 1.2 million calls for the full sale, so **Larkfield's default limit is now five million,** not one.

**The seeks,** counted for 30,000 shuffled answers that cancel blocked timers (`TimeOutsAfterAnOutageTest`):

| | scans | gets |
|---|---|---|
| before | 60,534 | 26,571 |
| `BlockingCalls` alone: the keys of 256 calls' timers are read at once | 2,837 | 26,552 |
| `ReadAround` alone: twelve reads close together bring in their neighbours | 60,788 | 3,554 |
| both | 3,092 | 3,535 |

The first try at blocked timers only scanned a page into the object's cache. It gained nothing, we think because the cache drops its small known ranges all together, and each miss then makes another.

## The other shows

After an outage, while more than a few of a node's objects have backlogs of a kind, those share 128 attempts. That doubles every ten seconds. New calls, and those that block a timer, are not limited.
Five nodes on 18 cores, the whole sale at 14,000 holds a second, an outage of 20 s and no takeover. One unaudited run each, in turn, both with the cures above:

| | fewest answers a second, of 17,000 | p99 in the first ten seconds | in the next eleven | the calls' threads at first |
|---|---|---|---|---|
| without | 4,000 | 319 to 4,293 | 5,669, falling to 73 | 3.4 cores |
| **with** | 16,000 | 63 to 393 | 40 to 200 | 1.3 |

The price, by arithmetic, is that the small shows' backlog takes some 20 s, and the hot show's hardly moves meanwhile.

## Not kept

| option | result | why not |
|---|---|---|
| A window over 512 shrinks while its object is over 75% busy (401e71bd) | At 11,000 a second, a p99 of 8 to 32 ms while draining, against 12 to 65. But 8,000 calls drained a second, against 27,000 | A show at 14,000 is 70% busy with hardly any backlog, so the full sale's would take many minutes |
| A window restarts at 128 after an outage | The first second's p99 was 73 and 272 ms with it, and 258 to 301 without | Not told from noise |
| Calls under ten seconds old keep a window of 1,024 (11005117) | A full show, 19 s after an outage of 2 s: 10,000 calls open against 99,000, and a p99 of 96 ms against 508. But it was 1.5 to 2 s for twelve seconds, against 0.1 to 1 | One run each, and a new owner is in just that state. **It is the next to measure** |

Without the last, a show with no spare time gives each backlog only 500 calls a second. Charges that once fell behind then stay behind, and their holds expire although the provider is up.

## At the full rate

`bench/overloads.py outage-takeover` on 32 cores, unaudited, **before the other shows were paced.** In that run the dead owner's replicas begin to be re-seeded in the very second of the return.

| | core-seconds withheld | fewest answers a second | p99 after 25 s |
|---|---|---|---|
| f5eae36e | 65 | 0 | 20 s |
| with the hot show's cures | 20; 0 | 5,000; 10,000 | 20 s; 6.4 s |

## Audits

Two sales on nine cores, each with an outage and a takeover, had every answer right. The first, at 9,000 holds a second over HTTP/1.1 with the hot show's cures, had a worst second of 182 ms.
The second had all the cures, 7,000 a second, 2,000 watchers, half of the usual other holds, and the old owner's restart 5 s after the return. Its cores were full from the start, **and it collapsed,** to a p99 of 27 s.

## What is left

For ten seconds the hot thread has an expiry beside each hold and its answer. An expiry takes about 12 µs, of which nearly half is reading its timer and hold back, and it may be only a second late.
The owner's collector takes over a core meanwhile. So a host that the sale nearly fills still falls behind.
