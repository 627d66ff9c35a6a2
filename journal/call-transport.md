# Carrying outside calls

## The problem

20,000 calls a second to a provider that takes 200 ms are 4,000 in flight. Over HTTP/1.1 that is
4,000 sockets, in a process that may have 20,000 files and wants most of them for watchers.

## Choices

We did not use the JDK's client, since it takes no batches and has no bound on its sockets, nor
Netty's channel pool, which knows nothing of HTTP/2's streams. One small pool serves both protocols:
a connection has room or it has none.

Each of a few threads has its own pool, so nothing is locked. Dealt out in turn, calls could leave
each pool with sockets for the whole peak. So the loop deals to the pool with the fewest calls, and
all pools together need few more sockets than the destination's concurrency. The connection that
was used last is used first, so that a surplus falls idle and is closed.

A call does not wait for the connection that was opened for it, but takes the first with room. When
no more can be opened, as when descriptors run out, the open ones carry on.

The transport never repeats an attempt, even on a connection that turns out stale. The runtime does
that anyway, and is the one that keeps to the destination's rate.

All calls to a destination have the same time-out, so their deadlines are in order and one timer
serves a pool. If an HTTP/2 connection has answered nothing for a whole time-out it gets no more
calls: it may be cut off, and TCP would take minutes to say so.

## Measured

200,000 calls at 20,000 a second to Node.js servers that answer in 200 ms, on a busy machine, one
run each. All were answered, each with its own key. Latency leaves out the first four seconds; CPU
time includes them.

| | p50 | p99 | CPU for a call | descriptors at the peak |
|---|---|---|---|---|
| HTTP/1.1 | 201.0 ms | 208.7 ms | 31 µs | 8,431 |
| HTTP/2, 250 streams a connection | 202.0 ms | 227.9 ms | 21 µs | 159 |

The run allowed 8,192 calls at once, and opened about that many sockets, not 4,000, presumably
while all was cold. So the concurrency, and not the steady state, is what to budget descriptors for.

## A bug that a test found

In HTTP/1.1 only order ties a response to its call. We closed a connection on an extra response, or
on bytes left in the decoder's buffer. But an extra status line alone is consumed without yielding
anything, and would have become the status of the next buyer's charge. Now any byte that arrives
while no call waits closes the connection.

## An empty batch delayed the next

The loop hands attempts to the transport at most once a millisecond. At first every flush that was due began a new
millisecond, even with nothing to hand over. Under load that is harmless. On a quiet node, the burst that logs a hold can come
less than a millisecond before the one that releases its charge, which then lay until the next event or tick. We found it
by reading, and `DispatchersTest` showed it; we never measured it. Now only a batch that has calls in it delays the next.
A call that follows another within a millisecond still waits for a later burst.

## By the owner, or spread over other nodes

We built both. In 50f0bd5, the owner sends each burst of attempts to another node in turn, which makes the calls
and sends back how they ended. One run each on a quiet 32-core machine, in percent of a core:

| | owner's loop | owner's call threads | each other node's | all servers |
|---|---|---|---|---|
| 20,000 holds a second, by the owner | 72 | 42 | 6 to 11 | 1,330 |
| spread | 72 | under 2 | 15 or 16 | 1,310 |
| 60,000 offered, by the owner | 81 | 72 | 7 to 11 | 1,560 |
| spread | 87 | 2 | 23 to 25 | 1,250 |

Neither carried 60,000 within 10 ms, and in both it was the show's turn that was full. The third run granted
48,000 and the fourth 59,000, but the third had fallen into a storm of 429s and retries, and one run of each
cannot say whether the design did that.

Spreading moves work off threads that were far from full, and takes none off the two that are: the loop still
handles every attempt, and now encodes it too. It also makes a charge depend on one more node, whose death costs a
whole time-out. So the owner sends (c93f969). On a host with few cores, or under HTTP/1.1, spreading might still pay.

The loop's own share was cut: a new call is no longer decoded from what its turn has just encoded, an outcome is
no longer posted to the loop twice, and a key is no longer printed by way of `BigInteger`.
