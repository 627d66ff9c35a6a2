# Calls by the batch, and one request for each attempt

**Decision.** The calls' threads linger for a fortieth of the time that their service takes, between 2 and 6 ms, and a second thread is used only beyond 1,024 calls under way. An attempt is always exactly one request.
A new connection proves itself before it gets a call, if the service may be full.

## What a call costs

A driver handed `HttpCalls` its calls each millisecond, for a stub in the same process that answered after 200 ms at the median. These are µs on the calls' threads, the dispatcher's included.
Old and new ran side by side on a crowded machine, once each.

| | woken for each event, four threads | lingering, and spilling | wait until the service has it, p50 |
|---|---|---|---|
| HTTP/1.1, 20,000 a second | 60 | 38 | 0.4 ms became 3.7 |
| h2c, 20,000 a second | 39 | 22 | 0.4 became 3.9 |
| HTTP/1.1, 600 a second | 222 | 159 | 0.2 became 3.3 |

The two changes were not timed apart. The bare program needs 38 µs over HTTP/1.1, where `send` alone is 40% of our profile, so little is left there. Over h2c it needs 7, at three times the rate and with a codec of its own.
Our profile of h2c is flat: a quarter is sleeping and waking, and the rest is cache misses on streams that were last touched 200 ms ago.
That profile also showed Netty taking stack traces to find leaks, at over 3%, and nodes now run without that. The dispatcher has since moved onto the first pools' thread, which saves a hand-off and was not timed.

Opening some 5,000 connections delayed the first second's calls by 13 to 170 ms at the p99, in four runs, with either design.

**Lingering needs a crowd.** A destination that allows 16 calls at once and answers in a millisecond would lose most of its rate to naps. So there is none below 32 calls under way, and the whole from 128.

**A slow service allows a longer nap.** The linger was 2 ms for all. In a profile of the sale, the four nodes that make 600 calls a second each took 37% of the calls' CPU, since each wake-up found about one call.
With up to 6 ms, a sale of 600 holds a second had 606 wake-ups a second for 793, and 0.09 cores for 0.10. Its charges came 24 ms after their holds at the median, for 22. That was one pair, side by side on a crowded machine, and the full sale was not timed.
Over HTTP/1.1, over half of a call is the kernel's, and the rest is flat.

## A service's cap on connections

A pool kept every connection for 20 idle seconds. A former owner, or one that had met a burst, so held thousands that another node needed. Beyond 64, they now go after two seconds.

**A paused owner still keeps what it had.** Its kernel goes on acknowledging, so no socket option closes them. With 8,192 allowed and 5,400 held, its successor has room for about half of the sale's calls until it wakes.
In a sale at a fifth of that size, a pause of 10 s left charges 7 s late at the median and 13 at the p99, and they had not caught up 10 s later. Every answer was right.
Only [spreading each show's calls over all nodes](call-transport.md#by-the-owner-or-spread-over-other-nodes) would mend that, and then any node's death would put calls in doubt. It was not built again. HTTP/2 has no such problem.

A driver made 4,000 calls a second of a stub that allowed 400 connections for four seconds, and then 1,640. Each design kept every connection that it could get busy. One run each:

| | calls broken | connections turned away | worst p99 of the wait, s |
|---|---|---|---|
| as it was | 2,266 | 2,453 | 3.9 |
| with the rules below, and spilling | 139 | 1,368 | 4.4 |
| and dealing to the pool with the fewest waiting for each connection | 258 | 1,217 | 2.8 |

The last row mends a fault that spilling had made worse. The first pool had won most of the connections, and the others were dealt as many calls.

## Two rules in place of three classes

`Scout` gave a failed attempt a second request at another address, before its outcome was reported. That [held back an answer](bugs/the-scout-held-back-a-dropped-answer.md) and [passed the rate](bugs/second-tries-passed-the-rate.md).
`HangUps` guessed from the shapes of paths whether a service was full, and [could not tell](bugs/dropped-refunds-slowed-the-dials.md) when one path was both answered and dropped.

- **After ten seconds of only failures at an address, one failed call's next attempt goes to another,** and the pool follows if that is answered. The runtime repeats calls anyway, so nothing is held back or sent twice.
- **After a new connection has ended with no word, the next waits a round trip and 20 ms before it gets a call.** A full service closes it unasked, which slows the dials and breaks no call. One that hangs up on certain calls leaves it open, and slows nothing.

We first meant to retire each failing connection and dial the next address. But [that had been tried](bugs/calls-stayed-at-an-old-address.md): one refund that is always refused then sends healthy charges to a standby.

**What it costs.** A full service that reads a request before it closes now looks like one that hangs up on calls, so only the calls' own back-off slows its dials. A trial that meets a silent address delays that call's next repeat by a time-out, as before.
