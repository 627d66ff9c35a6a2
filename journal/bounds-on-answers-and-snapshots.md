# Calls' answers and listings' snapshots have bounds

**The decisions.** A call's answer of over 512 bytes is charged to a budget while it is received and until its turn passes the gate (`AnswerBudget`). A snapshot waits for
at most half a second and gives at most 16 MiB (`DeferredReplies`, `ObjectState`). A leak is judged by the old generation (`LeakDetector`).

All of these came from an attack on three nodes with heaps of 256 MB. We reasoned about the alternatives below, and did not build them.

## Answers

One turn made 1,000 calls whose answers had 900 kB each, and nodes died 14 times in 90 s. Each new owner sent the calls again.

- **Reserve a megabyte for each attempt.** That would allow a 256 MB node eight calls at once, and a sale needs thousands.
- **Stop reading the socket.** Many half-read answers can fill the budget, so that none finishes. With HTTP/2 it would also stop other objects' answers on that connection.
- **Drop the attempt, and send the call again.** We chose this. A call may be repeated under its key anyway, and a dropped answer gives its room to the rest at once.
  It is not counted as a failure of the service, and the call is not sent again until what was refused would fit. The price is extra requests to the service.

A small answer takes no lock and is not counted. It is about as large as its call's row, and the outboxes' windows bound those.

## Snapshots

`snapshot.first(1000)` over 600 values of 500 kB killed 11 nodes in a minute. Checkpoints stop only the application's code, and this loop is the runtime's. Quarantine never saw it,
because no turn was running. The bound is on all of a request's reads and not on each, since `entries().forEach(list::add)` passes no checkpoint either.

Slow bodies took both of a node's places. Other objects' listings timed out behind them, and the queued snapshots kept drained write buffers alive until the node died.
Allowing an object only one or two open snapshots would have put a sale's listings back on the show's thread whenever a few came together. So the bound is on time instead, and a third place is
kept from any one object.

## False alarms of a leak

Under a flood, nodes logged 254 MiB in use after a full collection with 52 MB alive, and rebuilt all objects. ZGC collects while the application runs, so the reading included the garbage made meanwhile.
A forced collection moves all survivors to the old generation, so that is what is read now. Our first test did not fail on the old code: one thread did not make garbage fast enough.

The detector also forced a collection whenever 22/32 of the heap was in use, garbage included. It now waits until 256 MB or an eighth is left, unless the collector's own last major cycle left over 22/32.

## Large messages

Sixteen messages of 900 kB to blocked handlers got a third of all requests refused for ten seconds. The messages had filled their sender's node's bound on forwarded errands, which every request through that node shares.
