# One silent name server of two stopped the coordinator's elections

**Fixed.**

**How it showed.** The coordinator's leader, a node and the first of two name servers died together. Each look-up then took five seconds. The other two members had no quorum 100 s later, and the dead node's objects no owner.

**Found by** an independent test of what the code assumes of its libraries, on real processes at 965d927b. 2a26d29 passed.

**The cause.** We had cut the JDK's cache of names to a second, to follow peers that move. The JDK refreshes an entry on the caller's thread, and dates it from before the look-up, so a slow answer was never cached.
ZooKeeper looks a dead member up several times for each vote, on the one thread that sends votes.

**The fix.** `NameCache` is now the resolver of the whole process, so it serves ZooKeeper, links and calls alike. Each look-up runs in the background, one at a time for a name.
Once it has taken 50 ms, or has failed, callers get the last answer, be that an address or "unknown" (`LastAnswers`).

**Not chosen.** Returning the last address with no wait at all. Names are looked up only to dial, so after a quiet day the first call would go to a day-old address, though the name server is well.

**The cost.** A thread for each look-up. The JDK does not tell a deleted name from a name server's failure, so a name that has once had an address keeps it until it gets another, where it used to lose it after 30 s.
A process's first look-up of each name still waits.

**The test** is `LastAnswersTest`.
