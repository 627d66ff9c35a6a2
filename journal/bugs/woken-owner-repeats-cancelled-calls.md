# A woken owner sent calls that its successor had cancelled

**How it showed.** An independent check of clients' records paused an owner for 15 s. Its successor cancelled 51 refused charges, and confirmed each. The old owner woke, and sent 50 of them. An independent test of calls found the same.

**Cause.** A call passes the gate once. Its repeats needed no round, since "any owner would send it", which stopped being true when calls could be cancelled. Only the fence stopped them, and that comes some tens of milliseconds after the waking, or never while the owner is cut off.

**Fix.** A6: an attempt leaves only within 500 ms of a majority's accepting an entry or a round of its shard (`Tenure`). One that was sent before a stall of that length does not count. The transport asks directly before each write, and writes each call by itself.
A shard with open calls and no traffic asks for rounds while its node has attempts under way or waiting.

**What else was tried.** Making each hand-over wait at the gate for a round leaves out the calls that have passed the gate, and stops paging while only rounds are slow (`CallsTest.pagingDoesNotTakeACallAroundItsGate` failed).
Counting the 500 ms from the question was not built: a shard whose majority takes longer than that would grant holds and never charge them.

**What no fix can reach.** A pause between the decision and the write lets one attempt of each thread out.
Whatever last looks at the clock, be it the node, the kernel or the network card, is followed by a step that sends, and a machine can be paused between any two steps. To the paused side that run is the same as one with no pause, in which it must send.
The successor cannot tell a paused owner from a dead one, so to wait for it would be to confirm no cancellation after a death. Only the service can refuse such a request, by a deadline or an epoch in it, and no ordinary one does.


**Cost.** Up to ten rounds a second for such a shard. A quiet shard's repeat waits for a round and a tick. An owner with no majority sends nothing. HTTP/2 takes one write for each call, as HTTP/1.1 does, in place of one for a burst.

**Test.** `FormerOwnersTest`.
