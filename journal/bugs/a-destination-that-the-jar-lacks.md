# A jar that lacked a call's destination let the call's time-out fire

A release added a payment provider. When its shards went to nodes of the earlier release, as in any rolling upgrade, holds expired although the provider had approved them after half a second. `status` showed nothing.

**Found by** a tester of the operator's tools, on real processes at 59f0a8b.

**Cause.** An owner opened outboxes only for its own jar's destinations, so it did not see the other calls. It even acknowledged, and dropped, the answers that its predecessor passed on.

**Fix.** Before it serves, an owner reads the calls to destinations that it lacks and has not retired (`ForeignCalls`). Their callers' timers wait, and those objects are listed as waiting. Each such call [is noted](a-waiting-answer-was-forgotten.md), so that under the owner that can send it the timers wait for its answer.

**Test.** Three of `ForeignCallsTest`'s tests fail without the fix. `CallsTest.aNewOwnerDoesNotScanTheKeysOfCallsAnsweredLongAgo` allowed one scan among all calls. It now allows one that overlaps the service's keys, since the gaps beside them are read too. The first case now gets 503 under the old jar, and with the new jar back every hold is paid.

**Cost.** Each takeover makes one more scan for each destination and retired name, and one besides, of ranges that are normally empty. After such a rollback it reads all those calls first. With over 65,536 callers, all the shard's timers wait. Only 262,144 calls are noted, at 6,400 a second. A hold that the provider approves late may then be paid, where it would have expired.

**Review.** The first fix noted only the answers that the earlier owner passed on. A tester found that holds were paid if the provider took 0.4 or 1.5 s, but expired if it took 4 s, since no node had seen that answer.

**A tester's attack on the latest fix.** We killed a canary with 68 calls open to a provider that takes 4 s, let the holds fall overdue under the old jar, killed all nodes, and killed one again under the new jar. All 68 were paid.
