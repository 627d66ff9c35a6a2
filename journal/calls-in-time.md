# Calls in time

**Decision.** Calls may queue for a third of their time-out, and only then do writes wait for them. A backlog that can be saved whole gets its turns at once. Watchers leave calls room to catch up.

## The problem

Over HTTP/1.1 the full sale needs 5,400 connections, and a new owner with 10,000 watchers has files for about 6,000. So it can send its calls only a little faster than it makes them.
Writes were refused once calls had queued for half a second, which one takeover causes by itself. Buyers then waited for as long as the calls took to catch up, which was minutes.
And after two seconds without the provider, 6,800 holds expired although slots were idle: the backlog's window went by the show's spare time, and fell to 128 attempts once only retries were left.

## What changed

| change | why |
|---|---|
| A timed call may wait for a third of its time-out, and 5 s at most. It was 0.5 s, or a twentieth | The debt of a fault is then paid by charges that have time, and not by buyers. A third is still in time if the pace halves |
| One kind of call may have 96 MB in memory, not 24 | Those seconds stay off the disk, where newer calls would pass them. The node's own bound is the same |
| A write that finds no room waits in the mailbox. It is refused after 2 s, or once none has come for 0.5 s (`CallRoom`) | Credits follow what an object finishes, so the crowd waits where it came in. A refusal counts as finished, and sheds nothing |
| A caller's room goes by its average share of the turns alone | The old rule also allowed what one round would carry at that instant. A waiting crowd found each such instant, and its calls waited 3 s where 0.5 were meant |
| Timed calls that failed or were put off are assured the attempts that send them within a fifth of their time-out | Their expiries would cost more. New calls keep half of the turns |
| A pool keeps watchers from half as many sockets again as it is using | A dead node's watchers come within a second, and stay for good |

## At the full rate

One unaudited run each, in turn, on 32 quiet EPYC cores. Both builds had [credits](waiting-for-credits.md). The changes were not timed one by one.

| fault | | before | after |
|---|---|---|---|
| owner killed, HTTP/1.1 | buyers' p99 | 4 to 6 s for the 35 s that followed, on a host that withheld 50 core-seconds | 618 ms, and under 100 from 3 s after the kill. Five later seconds had 130 to 270, while the restarted node warmed up |
| | charges' p99 | as the buyers' | 1 s for 20 s, until watchers had left enough files |
| then the provider down for 2 s | charges' p99 | 21 s, and rising | 6.5 s at most, and as before after 13 s |
| | buyers' worst second | 6 s | 238 ms |
| provider down for 30 s, HTTP/1.1 | until buyers were back | not in 32 s | 16 s, and then up to 0.8 s for seven seconds |
| for 14 s, HTTP/2 | the same | 29 s | 25 s |
| then the owner killed, with 500,000 calls open | from the kill | 5 s | 7 s |

In `BacklogOrderTest`, a sale that needs 70% of its slots loses no hold to an outage of 4 s. A count that faded within one time-out, rounded down to a power of two, lost 10,769.

## Files for followers

We did not have followers keep files in advance. With three of five nodes keeping 7,500 each, the four that are left after a death have places for only 48,800 of 50,000 watchers, by arithmetic. With all of them, 41,000.
Since calls may now lag, the successor needs only to admit no further watcher, and the other three have room.

## After a long outage

When the provider returns, the holds of the last ten seconds are still open. Each needs an expiry or an answer, beside the sale, and either costs the show some 16 to 20 µs, since its rows are in the store by then. The profile is flat.
That is about four seconds of its thread, which no order avoids. So the order should at least save the holds, and spare the show their refunds.

Until now a backlog that a time-out had overtaken went newest first, with 1,024 attempts. That saved a fifth, and its reads, backwards, defeated the store's read-ahead. Now it goes oldest first, and gives up a quarter whenever it is overtaken.

One unaudited run each, at the full rate. **The first row is from another host.** Seconds are from the provider's return until buyers' p99 was within 100 ms.

| order of an overtaken backlog | 14 s, HTTP/2 | 30 s, HTTP/1.1 |
|---|---|---|
| newest first, 1,024 attempts (e91f6876) | 25 | 16, and a relapse to 0.8 s |
| oldest first, at a pace that faded in 5 s (e65cf5de) | 13. A flood, and then it ran just behind the time-outs | 12, and a relapse to 0.4 s |

The pace now stands still until the backlog has been saved, and follows the time that an answer takes. **That was not run at the full rate.** In `BacklogOrderTest` it saves every hold that had four seconds left, where a fixed number of attempts lost 1,170.

We also wrote a version that gives such a backlog only spare time, and dropped it unmeasured: it saves no hold, and leaves all of the expiries.

## Two small sales

These were audited, before the last change below: 800 holds a second on three nodes and two cores, and a provider that allows 340 connections. No answer was wrong.

| faults | result |
|---|---|
| owner paused for 15 s, and the next killed | 82 holds expired, none uncharged. Buyers were still 2 s behind at the end, and 2,309 gave up |
| provider down for 2 s, and then for 14 s | Nobody noticed the first. After the second, buyers were 2 s behind to the end, and **only some hundreds of 8,000 open holds were saved** |

The backlog had been read ahead by what it was assured, not by what it got, so its calls waited in memory for longer than their head start. A test with short slots showed the same: it saved 225 of 20,000.
Reading one round trip ahead saved 2,435. Giving up a quarter, where all runs above gave up an eighth, saved over 4,000. Real nodes have not run that.

## What is left

- `Pacing` and `BacklogWindow` remain. One measured pace of departures could replace the first, but it overshoots at a slow service's first burst. Nothing simpler than the second keeps a dead backlog out of the buyers' way.
- The dead backlog of a long outage drains at about 6,000 calls a second over HTTP/1.1, and at up to 45,000 over HTTP/2. Some 22 s after the return over HTTP/1.1, buyers waited again in both runs. [Other backlogs took its connections](room-to-catch-up.md#where-the-time-went), it seems.
- A call that is made while its service is down still goes to the calls' thread and back. That thread then takes a tenth of a core, and the way back was under 4% of the show's profile, so we left it.
