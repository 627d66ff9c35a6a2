# An answer that waited for another jar was forgotten when that jar came

Under an old jar an approval could not be handled, so it waited, and the hold's expiry with it. The operator then ran the new jar, as the runbook says. The provider took 1.2 s to repeat its answer, and every such hold expired. No node had failed.

**Found by** a tester of the operator's tools, on real processes at 59f0a8b.

**Cause.** Only the owner's memory knew that the call had been answered, and another jar always means another owner. That one waited the usual 800 ms.

**Fix.** The turn that postpones an answer records the call in the shard's head (`AnsweredCalls`), and the entry that deletes the call deletes the record. A new owner's timers wait for such a call until its answer has been handled.

**Test.** `RollbackTest.norOnceTheJarHasComeAndTheServiceIsSlowToRepeatIt` fails without the fix. The first case now ends with every hold paid.

**Cost.** A new kind of row, which earlier builds ignore. If the service never repeats the answer, the object's timers wait for good, also after a restart. Only 16,384 calls of a shard to one destination are recorded; any more have only the usual wait.

**Not chosen.** Parking the answer would keep its body, but it would retry the object's other parked events without an operator, and take the call out of the backlog that bounds it.
