# A service's answers killed every owner

**Mended.** An answer of over 512 bytes is charged to `AnswerBudget` from its first bytes until its turn passes the gate.

**How it showed.** With 5,000 calls and answers of 500 kB, nodes died ten times in two minutes. Each new owner sent the calls again.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**The cause.** Nothing counted bodies, in the transport or in mailboxes.

**The fix.** An attempt whose answer does not fit is given up. That is no failure of the service. The call is sent again only once room has been set aside for it, and its
object's timers wait for it as for any call in doubt. No object may hold more than it leaves free.

**The tests.** `AnswerSizesTest`, and `HttpCallsTest.aResponseIsReadOnlyAsFarAsThereIsRoomForIt`.

**The cost.** A thirty-second of the heap, and repeated requests to a service whose answers come faster than they are handled.

**Rejected.** Reserving a megabyte for every attempt would allow a small node eight calls at once. Ceasing to read the socket lets half-read answers fill the budget, so that none finishes.

**Review.** The outside case of a full heap passed. A timer passed a dropped answer that waited over 800 ms for its room. The call now stays in doubt, for ten seconds at most, and is retried within 400 ms (`AnswerSizesTest.norOneThatWaitsSecondsForItsRoom`).
