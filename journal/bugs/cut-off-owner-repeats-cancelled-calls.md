# A cut-off owner repeated calls that its successor had cancelled

**Fixed.** It was a gap in [the fix for a woken owner](woken-owner-repeats-cancelled-calls.md).

**How it showed.** Other traffic built a queue of 1.5 s on an owner's downlink, and the owner was then cut off from its peers. Its successor cancelled 300 refused calls, and said so. Some 50 attempts reached the service up to 0.8 s later.
A cut that reset the links let a few through with no queue at all.

**Found by** an independent test of the core.

**Cause.** `Tenure` dated a confirmation by its arrival, so queued acknowledgments renewed it. It also assumed that a takeover needs 500 ms, and one that follows a closed link needs a few.

**Fix.** A confirmation also runs out 3.5 s after its question, which came before any successor. A turn that cancels or ends an inherited call waits at the gate until the ownership is 3.6 s old, or every member has acknowledged it.

| also tried or weighed | why not |
|---|---|
| 500 ms from the question | A shard whose majority is that slow would grant holds and never charge them. |
| Always wait out the lease | Built. It stalls such a turn after every planned handover too, and two tests of takeovers failed. |

**Cost.** After a takeover from an owner that is dead or out of reach, an object that cancels an inherited call lets nothing out for up to 3.6 s. A shard whose rounds take over 3.5 s sends no calls.

**A third owner.** At first the wait was not stored, so if the successor was itself replaced within those seconds, the next owner showed the cancellation at once.
An independent test of the fix showed that with five replicas, in 3 of 3 runs: up to 55 attempts came up to a second later.
The shard's head now lists each such object, in an entry ahead of the turn's (`Withdrawals`). Every owner holds the listed objects' outputs until its own wait is over, and then deletes the list.
That costs one small entry for each object, and works only from format 7. A row of the object's own would have needed a further turn to delete it. One mark for the shard would have stalled its other objects.

**A removed owner.** A wait ends early once all members have acknowledged the owner. If the cut-off node was also removed from the shard between the two takeovers, the third owner did not count it. We found that by reading.
The simulator then removed such a node 237 ms after the first takeover. Now an owner removes no voter that has not acknowledged it until it is 3.6 s old (`ReplicaChange`), which can delay the end of a move by as much.
`ReplicaStoriesTest.aCutOffOwnerKeepsItsSeatForAsLongAsItCouldSendACall` fails without that. The late call itself was not staged.

**Tests.** `FormerOwnersTest.anAcknowledgmentThatWasLongOnItsWayConfirmsNothing` and `aSuccessorConfirmsACancellationOnlyOnceNoFormerOwnerCanSendTheCall` fail without the fix, and `aLaterOwnerAlsoWaitsBeforeItShowsACancellation` without the list. On real nodes the first case now has no late attempt, twice. A new script for the second had 27 to 72 in each of three rounds without the list, and none with it.
