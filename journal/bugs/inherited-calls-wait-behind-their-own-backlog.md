# After a takeover, a plain timer's charge waited behind its object's other calls

**Half fixed, and half the rule.** No timer passed its call. Holds were settled later than at 2a26d295.

**Found by** [running that release's tests on the new engine](../tests-across-the-new-engine.md).

- **Behind failing calls: fixed.** An object has 300 refunds that hang or are refused, and then a charge of the same kind. A plain timer guards all 301 calls, so nothing marked the charge out.
  It now keeps the number of the last call that was made before it was set, and has that repeated first when it is blocked. The number ends the timer's row, where earlier releases ignore it, so the format is the same.
  Searching for the last call before the timer's time would have passed the test with nothing stored. But in a show that call is one made ten seconds later, for another hold.
- **Behind calls that nobody has sent: the rule.** A new owner doubts every call that it inherits. With 3,000 calls at 100 a second, a plain timer waits for the whole backlog, though it was never sent. It used to fire within a second.
  That took a durable mark of the first untried call, which [we gave up](../calls-in-doubt.md). It would not help now: new calls pass a backlog, so in an outage the latest call that was tried is always a recent one.
  The timer's own charge is answered within that second, though, and usually cancels it.

**Tests.** `FailingNeighboursTest.aPlainTimersChargeIsRepeatedAheadOfItsOwnObjectsRefunds` has its old limit. `InheritedCallsTest.aBacklogThatNobodyHasSentDelaysOnlyTheTimersThatGuardIt` replaces the test that wanted the timer to pass its calls.
`andNotEvenAPlainTimerOnceTheCallsThatWereSentAreAnswered` is expected to fail.
