# Blaming the right object

Only a trial that ran with no other trial beside it can lead to quarantine. A full backlog of messages refuses the objects that
filled it. A large request is not modest because its object is empty. A retry of parked events is recorded in the log. A node that
ran out of heap shows in `status`. An attack on three nodes with 256 MB heaps showed the need for each.

## Trials that overlap

48 healthy objects each had a timer that took five seconds, and one other's timer exhausted the heap. Ten innocents were
quarantined, because every trial that had waited three seconds was started, and each was counted as alone.

Running all trials strictly in turn was rejected without being built: after any plain kill of an owner, a busy object would wait
behind every slow suspect. So trials still start within three seconds, but those that overlap count at most as the first death. If
the heap runs out during them, they wait for each other at the next owner. A suspect that blocks is passed after ten seconds, and
goes last the next time, or it would keep the culprit from ever being alone.

The same attack now costs three owners, and quarantines only the culprit, both with timers of five seconds and of one. The price
is time: with the longer timers, the trials took a minute. The two accusations of an overlap go to their shards' logs together, and
the newer trial waits only for its own, so a heap that ran out within that round trip could still be charged to the older.

## A loop of messages

An object sent itself two messages for each one. It filled its shard's backlog, 10 of 120 other objects got 429, and `status`
exited with 0. Now a backlog that has reached a sixteenth of its bound charges new messages to their senders, so a short one costs
nothing. Refusing the culprit's deliveries was rejected, because an object that waits for its own messages would never drain.
Suspending any heavy sender was rejected, because a hot show is one whenever its accounts are behind. The first version suspended
any object with half the bound in messages to itself. `LossSimulationTest` showed that wrong, by stopping a mailbox that was only
behind. Counting all that an object sends itself while it handles its own messages failed the same test, on another seed.
So only the growth of a loop counts: the second and later messages that such a turn sends to its own object.
The attack now ends with the object suspended, and all 120 served.

The charges are kept only in memory. Storing them would add a write to every message, on the hot path.

## Large blocked requests

About ten blocked turns with bodies of 900 kB took all 8 MB of a node's room, half of which is meant for modest objects. The request's
own size now counts, and 40 such requests leave the others served. The first test of this failed for the wrong reason: the
forwarder's bound refused the small request, until the large ones had passed their deadline.

## A resume and a takeover

An owner that was killed just after a `resume` left timers parked, because only its memory knew of the retry. A record in the
shard's head now precedes the lifting of the restriction, and is deleted when the retry ends. A new owner starts again from the
first parked event, so one that throws may be tried twice.

## A leak in an object's fields

A quick timer that kept 200 kB each time killed an owner every 13 seconds, and no turn was slow enough to be accused. That was
[mended later](bugs/084-a-leak-in-an-objects-fields.md). `status` now exits with 5 for ten minutes after any node returns from a full heap, but it does not name the object.
