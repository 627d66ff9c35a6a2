# After a takeover, a plain timer's charge waits behind its object's other calls

**Open.** No timer passes its call. Holds are settled later than at 2a26d295.

**Found by** [running that release's tests on the new engine](../tests-across-the-new-engine.md).

- **Behind failing calls.** An object has 300 refunds that hang or are refused, and then a charge of the same kind. The charge used to be repeated within 100 ms of its timer's time. Now that holds only if the timer names the charge.
  A plain timer guards all 301 calls, so nothing marks the charge out.
- **Behind calls that nobody has sent.** A new owner doubts every call that it inherits. With 3,000 calls at 100 a second, an expiry waits for the whole backlog, though its charge was never sent. It used to fire within a second.
  That took a durable mark of the first untried call, which [we gave up](../calls-in-doubt.md).

**Tests.** `FailingNeighboursTest.aPlainTimersChargeIsRepeatedAheadOfItsOwnObjectsRefunds` and `InheritedCallsTest.aBacklogThatNobodyHasSentMakesNoTimerASecondLate` are expected to fail.
