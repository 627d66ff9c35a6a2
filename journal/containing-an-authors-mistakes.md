# Containing an author's mistakes: one guard, quarantine, parking and a bulkhead

**Decision.** All calls into an application pass through one guard. An event that kills two owners stops its object, and nothing else.
Timers and answers that keep throwing are parked, as messages were. No handler may take all the threads, and code on an HTTP or
feed thread runs on a helper that can be given up. A quick turn writes nothing more than it did.

## What happened before, and what happens now

Three real nodes with 256 MB heaps on four cores, each restarted when it died. Each figure is from one run.

| mistake | before | after |
|---|---|---|
| a stack overflow in the authenticator, behind 1,024 pipelined requests | the node halts | 500 |
| a stack overflow in a feed's fold | all three nodes halt | that feed's watchers are disconnected |
| an exception with 6,000 causes, repeated under one key | 19 deaths in 33 s | 500 |
| a timer that fills the heap | 22 deaths in 34 s | 2 deaths |
| the same in a constructor; a 1 GB array in a request or an answer | not run | 2 deaths each |
| a message whose handler calls `Runtime.halt` | not run | 4 deaths |
| 150 answers that throw, with a backlog of 100 | 6 of 60 other objects refused, `status` well | none refused, `status` exits with 5 |
| 9,000 requests that block | all 10 other objects refused, `status` well | see the bulkhead, below |
| a fold that spins | 6 of 12 watchers of another object get nothing more | 12 of 12 are served |
| an authenticator that blocks (before) or spins (after) once | the node answers nobody, `status` well | 500 after 2 s |

The 1,024 requests mattered because that is a pipeline's depth. The first 1,024 are served inside Netty's read, which catches everything
and closes the connection. The next is served from the loop's flush, which halts the process at anything unexpected.

## The guard

`Guard` lets out a checked copy of what was thrown: 500 characters, 64 frames, 8 causes. The original is the author's code too, so it never
reaches a logger. One call was on the loop itself, `Destination.answers`. It is now asked about every status at the start.

## Quarantine

*The rule below quarantined innocent objects, and [a death now counts only if the heap ran out](quarantine-needs-a-cause-of-death.md).
That entry also changes the suspension by an owner and the parking of unreadable answers. A handler that calls `Runtime.halt` is no longer contained.*

A dying process cannot say why it died, so the evidence must be in the log beforehand. We weighed these, and built only the last:

- **Log every event before it runs.** It costs each turn an entry and a round trip.
- **Note the running turn in a mapped file, and read it at the restart.** The next owner fires the timer within a second, long before that.
- **Catch `OutOfMemoryError`.** Any thread may be the one that gets it, and a node that carries on may limp.
- **Log only the turns that are slow.** Filling even a small heap takes several ticks, and so does refusing one huge array, because the collector runs first.

A heap that is running out makes every turn on the node slow, so one death makes only a suspect. Suspects then run one at a time, each after its
accusation is durable, and only a death in that trial quarantines. The whole object stops, because the fault may be in its constructor, or in
every request of one kind.

An event that ends the process at once is never seen to be slow. So after two takeovers within ten seconds of each other, the first few events of
each object are accused before they run. Our first version did that to all events, and wrote a row in every tenure. Two existing tests objected, rightly:
a write that no owner has seen before need not wait, and an idle shard must write nothing.

Two kills during one slow, innocent turn look exactly like guilt. So a quarantine lifts itself once, after a minute. We killed two owners during a
timer that takes 3 s: its object was refused for a minute, and the timer then ran once. The price is that a guilty event kills a third owner.

## Parking and suspension

A parked answer is stored, and the call is not made again, since the service may have forgotten its key by then. A stopped object parks all its events
in the same way, so that its calls and messages leave the queues that its neighbours share. For that reason an owner suspends an object by itself
if a turn has been stuck for ten seconds while its calls sit in a full backlog. A stuck turn cannot be killed, so it is left with a copy of the
object that no longer counts.

## The bulkhead

A handler may run only as many turns as there are places still free, of 5,000. With 9,000 blocked requests each node stopped at about 2,500 threads.
Our first version then refused all ten other objects, because they used the same route. Objects that are already in use are now counted apart from new ones: the five
that were went on, and the five new ones got 429. With 9,000 timers that sleep, all ten went on.

We had guessed that this would do for handlers that spin. It did not: 2,100 of them starved the nodes until they deposed each other. Now, while 32 stuck threads are using
cores, each handler gets 16 turns. The same attack then left 103 spinning in the cluster, and one of twenty other requests timed out in the first seconds.

## Helper threads

A feed's code and the authenticator ran on threads that own sockets. They now run on a helper while that thread waits, for at most two seconds.
A burst's requests share one trip. An empty trip took 6 µs once warm; we have not measured the effect on a benchmark.

## What is not contained

*[Leaks, loops and `System.exit` are now contained](leaks-and-checkpoints.md), within limits.*

- A fold or an authenticator that exhausts the heap kills the node that runs it, each time. Suspending the object ends it for a feed.
- A fold that is slow, but under two seconds, delays the other watchers of its thread.
- Each further object with a lethal event costs at least one more death.
- A leak across many turns kills whichever turn comes last.
- An object that sends a million messages faster than they are handled fills its shard's backlog of messages.
