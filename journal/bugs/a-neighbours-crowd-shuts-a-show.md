# A neighbour's crowd of calls kept a show shut, though its own call had been refused

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Mended.** A call that has failed an attempt which began after a timer's time no longer makes that timer wait for the node's `Crowd`.

**How it showed.** Found by a tester of the fixes. After a kill, six small shows expired their holds 7.3 s late, and answered nothing meanwhile. Each had one charge, which had been repeated and refused nine times.
A big show on the same node had 2,000 charges at a provider that took 220 a second.

**The cause.** `Doubts` counted a call as standing in the crowd from its first attempt until its answer, also while it was only backing off.

**The fix.** `Doubts` notes when each call's latest failed attempt began. An earlier failure still counts, since the next attempt may be queueing behind the crowd.

**The test.** `SharedServiceTest.butNotForOneThatHasBeenRefusedSinceItsTime` failed first. The outside case now passes. The only cost is that note for each failing call in doubt.
