# Room to catch up

**Decision.** A sale that is behind gets the connections and time that were lying idle or going to old work.
Calls borrow unused descriptors, and a backlog gives way to writes that wait and to late time-outs. **That gained little over HTTP/1.1, and most goals are still missed.**

## Before

These are the first audited sales with [credits](waiting-for-credits.md) and [calls that lag](calls-in-time.md), but for a killed owner. Each is one run of 6c57a7c0 on 32 EPYC cores, over HTTP/1.1, with its fault at second 8. No answer was wrong.
*Back* is the time from the fault's end to five seconds in a row with a p99 within 100 ms, and no relapse. *Steal* is in core-seconds.

| `--at 8s:` | back, s | goal | gave up | holds expired | steal | while it was behind |
|---|---|---|---|---|---|---|
| `pause-owner:15s` | 38 | 30 | 2,881 | 2,884 | 17 | 24,000 grants a second, with the show's thread 83% busy |
| `pause-majority:10s` | 41 | 30 | 8,116 | 4,465 | 1 | 24,500, and 81% |
| `provider-down:2s` | **2** | 2 | 0 | 1,290 | 3 | |
| `provider-down:30s` | not in 45 | 15 | 0 | 574,624 | 2 | 2,000 to 7,000 for four seconds, and later 15,000 to 22,000 at 75% |
| `surge=3x:10s` | not in 90 | 60 | 536,686 | 3,778 | 743 | The host withheld seven cores throughout, so this says little |
| `take-cores=10:20s` | 26 | 5 | 302 | 2,477 | 11 | 2,000 to 22,000, with the nodes on 5 to 14 of the 22 cores that were left |

Three more runs were not audited, and had a profiler on. Over HTTP/1.1 and HTTP/2, neither outage was over in 28 s. Over HTTP/2, a lost majority was not over in 24 s: the show's thread was full, at 28,000 to 33,000 calls a second.

## Where the time went

**Behind a pause, buyers waited for connections.** The owner had 17,700 of its 20,000 files open: 11,100 for clients, 6,400 for calls, and 200 others. The sale needs 5,400, so a debt of 170,000 holds was paid at 4,400 a second.
The provider would have allowed 7,400. The reserve of 2,000 is for a store with many files, and 1,800 of it lay idle.

**In the ten seconds after a long outage, they waited for the show's thread.** It was already 98% busy during the outage, with a hold and an expiry for each buyer.
By the counts of turns and open calls, an expiry took about 20 µs, and the answer to a call that had waited on disk about 45. The profile is flat.
Some 65,000 such answers came within four seconds, the time-outs fell behind, and no request was answered for up to three. That saved about 25,000 of the 200,000 holds that were open.

**After that they waited for connections again.** The show was a quarter idle, with 5,500 calls under way, its backlog's among them. Refunds are another kind than charges, so they did not hear that writes were waiting.
Meanwhile the other shows' calls grew from 700 to 2,200 of the provider's 8,192, until their backlogs ended at 22 s. That would explain [the relapse that we could not explain](calls-in-time.md#what-is-left).

**On the short host everything stood still,** for up to 950 ms at a time. The event takes the last ten cores, and feeds and the store keep to the last twelve.

## What changed

| change | instead of |
|---|---|
| Calls and clients may borrow half of the reserve, less what other files have open. It is counted each second, from Linux 6.2. Watchers borrow none | A smaller reserve, which would stop a node with a large store. Or a lag of half the time-out, which leaves no margin if the pace halves |
| While any object's writes wait for room, every kind's untried backlog has a 256th of the slots | One slot for the same kind, and an eighth for each other |
| A backlog that its time-outs have overtaken is assured nothing for a second after one of those fired 100 ms late | Saving holds at any price. **An object with no time to spare now lets more of them expire** |

`Pacing`, `BacklogWindow` and `RepeatedRefusals` stay. The first is what turns a lack of connections into fewer credits, and the second is all that holds an overtaken backlog back now.
[The third](waiting-for-credits.md#wrong-guesses) covers refusals that must cost no credit.

## After

These are all the runs of eb8e9ec9, one each, on another host of that kind. That build also has other changes of the day, and the changes were not timed one by one. No answer was wrong.

| over HTTP/1.1, audited | back, s | gave up | holds expired | steal | while it was behind |
|---|---|---|---|---|---|
| `pause-owner:15s` | 36 | 2,155 | 2,891 | 19 | 25,000 grants a second, with the show's thread 86% busy |
| `pause-majority:10s` | 37 | 2,247 | 4,981 | 6 | 25,000, and 85% |
| `provider-down:30s` | not in 45 | 0 | 597,086 | 206 | Its longest stall was 0.2 s, not 1.4, and it granted 10,000 at least. But its thread stayed full, on a host that withheld two to six cores |
| `take-cores=10:20s` | 29 | 956 | 2,485 | 6 | 2,000 to 22,000, as before |

The rest were not audited. Their seconds are by when an answer came, not by when it was due, which flatters them a little.

| sale | seconds from the fault's end to a p99 within 100 ms | goal | steal |
|---|---|---|---|
| HTTP/1.1, `surge=3x:10s` | It had nearly caught up when the run ended, after 50. Some buyers had waited their 30 s | 60 | 14 |
| HTTP/2, `provider-down:30s` | 12, with no relapse and a worst second of 1.35 s. The backlog fell by 10,000 a second, so it would take two minutes | 10 | 1 |
| HTTP/2, four faults in 90 s: the owner paused for 15 s | 2. Its p99 was 2 to 6 s during the pause | 3 | 9 |
| then the provider down for 2 s | 4, with a worst second of 725 ms | 2 | |
| then the owner killed, and down for 3 s | 1, with a worst second of 950 ms | 2 | |
| then a follower emptied | One second had 377 ms, and the next 19 had 11 to 85 | | |

No rolling restart was run at the full rate, nor a surge or a short host over HTTP/2.

## Wrong guesses

- **That 800 more descriptors would carry an eighth more calls.** They carried about 3% more. The provider's 8,192 may be what binds now, since other nodes also keep idle connections. We did not count them.
- **That the corner stopped the short host.** 2ca75d86 let cornered threads use every core while most of the corner had neither idle nor nice time. Other shows' worst p99 fell from 5.7 s to 3.2, but the sale was no better, so it is gone again.

## What stands in the way

- **Over HTTP/1.1, connections.** At 25,000 grants a second, each second of a fault takes four to make up. To be back in 30 s needs about 26,000, and the show's thread is full at about 29,000.
- **After a long outage, the show's thread.** For ten seconds it has the sale's answers as well as the outage's expiries, and it was full without them. On a quiet host that debt is paid two seconds later. On one that withholds a tenth of its cores, it is not.
- **On the short host, stalls of 950 ms,** with the corner or without. That is how long Linux lets a real-time thread keep a core from all others.
  So some thread that every write needs probably cannot leave the taken cores, and one of those takes the disk's interrupts. We did not trace it.
