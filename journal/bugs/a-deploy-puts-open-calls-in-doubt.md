# A deploy put open calls in doubt

**Found by** seed 170106427, and then 170108947, 170109022, 170123192, 170146102 and 145353447. Each broke `HOLDS_EXPIRE_ON_TIME`: a hold stayed held past its time, once by 16 s, with no cause of doubt that the contract knows.

**Cause.** At a switch of jars, [a turn of the old one that has run for a second is given up](../deploying-a-jar.md). The object was then treated as if it had a new owner, so all of its open calls were in doubt.
But nothing had been missed: the calls' thread lives on, and has every outcome.

**Fix.** The next activation takes over (`FormerAttempts`). Answers, doubts and pauses that lay in the old mailbox are passed to the new one, and attempts that are under way report there.
Its timers wait until the old news has come, and then allow for those attempts as for their own. The recount of doubts after a give-up is gone.

A stall had the same fault in small: it put attempts in doubt that were only waiting for a connection. Now only those that have left are.

**Weighed, and not built.** To write rows of doubt for the attempts that had left. A hold whose provider was merely silent would still stay held, and the judge would need a new excuse.

**Cost.** The next activation still sends every open call again, beside any attempt that is under way. It stays in memory until those have ended. Cancelling such a call says that it may have taken effect.

**Tests.** `GivenUpTurnsTest`, `StallsTest.aCallThatOnlyWaitedForAConnectionIsInNoDoubt`, and the six seeds.
Two tests had pinned the old rule. `HungAtADeployTest` now wants those holds to expire on time, and `CallsInDoubtTest` breaks an attempt while the turn is stuck.
