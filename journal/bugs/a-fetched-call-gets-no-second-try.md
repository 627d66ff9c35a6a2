# A call that was fetched from disk got no second try before its time-out

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Mended.** A fetched call now stays in memory, and is repeated, for the 800 ms that its timer waits after the first attempt.

**How it showed.** A shard's window was full of calls that kept failing, and its owner died with an approval unsaved. The new owner fetched that call from disk when its timer was due, and sent it once.
If the service refused that one attempt, or the answer's handler threw, the timer fired and an approved hold expired.

**Found by** a tester of [the fix that fetches such calls](failing-calls-expire-approved-holds.md), on real processes at 78c4f59. Before that fix such a call got no attempt at all.

**Cause.** A fetched call is outside the window, so it was not wanted after its attempt, and `LastChances` did not hear of it.

**Fix.** `FetchedCalls` keeps up to 2 MiB of them, and fetches no more while that is full. One whose answer [was missed](a-missed-answer-found-no-slot.md) stays until it has been repeated.

**Tests.** `FailingNeighboursTest.aChargeThatIsFetchedFromDiskIsRepeatedAfterOneRefusal` and `andAfterItsHandlerHasThrown` failed without the fix, and the tester's case now holds.

**Cost.** A backlog on disk that the service does not answer is fetched at 2 MiB in 800 ms, and the timers of its objects wait for that.

**What remains.** A call that the service refuses for those 800 ms goes back to disk, and a later timer does not fetch it again. That is [the remainder of the first fix](failing-calls-expire-approved-holds.md).

**A tester's attack, at 8d07ee8.** The tester read it and reran the earlier case once on real processes, and the fetched call was repeated and approved. The tester did not fill the 2 MiB of kept calls.
