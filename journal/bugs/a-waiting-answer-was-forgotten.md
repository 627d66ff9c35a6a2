# An answer that waited for another jar was forgotten when that jar came

Under an old jar an approval could not be handled, so it waited, and the hold's expiry with it. The operator then ran the new jar, as the runbook says. The provider took 1.2 s to repeat its answer, and every such hold expired. No node had failed.

**Found by** a tester of the operator's tools, on real processes at 59f0a8b.

**Cause.** Only the owner's memory knew that the call had been answered, and another jar always means another owner. That one waited the usual 800 ms.

**Fix.** The turn that postpones an answer notes the call among its object's own rows (`AnsweredCalls`). Under any owner, a timer's turn first looks for a noted call that is still open, and if it finds one the timer waits.

**Test.** `RollbackTest.norOnceTheJarHasComeAndTheServiceIsSlowToRepeatIt` fails without the fix. The first case now ends with every hold paid.

**Cost.** A new kind of row, and one more read, usually cached, in each timer's turn. If the service never repeats the answer, the object's timers wait for good, also after a restart. Once it has, they may take two more seconds to notice, or up to 50 if thousands of objects wait. A note stays until the object's next timer.

**Not chosen.** Parking the answer would keep its body, but it would retry the object's other parked events without an operator, and take the call out of the backlog that bounds it.

**The first fix, which a tester broke in three ways.** It kept the notes in the shard's head, and an owner held them in memory. So they were capped at 16,384, and 858 of 17,000 approved holds expired. An unreadable 200 ended the wait.
And an earlier build deleted a call but not its note, which then stopped the object for good. The rows have no cap, and a note counts only while its call is open. `RollbackTest` has a test for each of the three, which fails with the first fix, and the tester's three cases now hold.

**A tester's attack on the latest fix.** We read `AnsweredCalls`, and ran it only through calls to a missing destination, where the notes outlasted a kill of all nodes.
