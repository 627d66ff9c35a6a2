# Are the tests as strict after the new engine?

**The problem.** Between 4fb356e1 and 796b9770 we replaced the object engine, the store's catch-up and the calls' transport, and changed or deleted over a hundred test files with them. A green suite says little if its limits moved with the code.

**The method.** A reviewer who wrote none of it read the changes to tests, plants, the simulator and the faults module. Where a limit or a workload had moved, the old form was run on the new code if it could be.
Four classes about calls were also run as they were at 2a26d295.

**The result.** No loosened test was found to hide a lost write or a wrong answer. Twelve limits on time, refusals or size are no longer met. Each is now a test that is expected to fail.

## Weaker, and strict again

| test | what had moved |
|---|---|
| `CoDelTest.aCrowdIsHeldBack...` | 15 waves had become 18. The fault was `CoDel`'s: it left an arrival's own turn out of its wait, so four full spans came to 3.999. Fixed |
| `RocksStoreTest.randomChanges...` | It read the shard in parts after every twentieth fold, not every one. It now does both |
| `RocksStoreTest.deletingRangesTakesNoRoom...` | Dropped. Restated in `WriteBufferTest` |
| `RequestKeyFilterTest` | Dropped. Restated as `TableFilterTest` |
| `UntriedCallsTest`'s two cases of lost answers | Dropped. Restated in `InheritedCallsTest`, with the same 3 s for the answers. The expiry may wait, as it is in doubt |
| `FailingNeighboursTest` | Every timer had come to name its charge. Plain timers behind another object's refunds are back |
| `ManyTimersTest` | Its helper's timers had come to guard no call. They are plain again |
| `MessagesAfterLossTest.anAnswerToALifeThatWasLost...` | It had gained a sync before the loss. It now runs with and without |
| `ThrottleTest.anotherObjectIsNotHeldBack` | A tenth of the crowd |
| `StoredFormatTest`, `RecentChangesTest` | Exact values had become bounds. They are exact again, for the new layout |

## Weaker, and the old limit is missed

| tests | bug |
|---|---|
| `BacklogTest` to `CoDelTest`, and `CrowdsTest` to `ThrottleTest`: three limits each | met again: [overload](ending-an-overload.md) |
| `FailingNeighboursTest` with a plain timer behind its own object's refunds; `UntriedCallsTest`'s backlog that nobody has sent | [inherited calls](bugs/inherited-calls-wait-behind-their-own-backlog.md) |
| `ManyTimersTest` (two), `MailboxTest`, `RequestKeysTest` | [small limits](bugs/limits-that-the-new-engine-misses.md) |

`MailboxTest.timersThatNeverLetUp...` has its old bounds of 70 to 80 again, and is no longer expected to fail. Its helper posts through the mailbox's `Intake`. `ManyTimersTest.timersHaveAHeadStart...` shows the same of real timers.

## Changed with good cause

| test | verdict |
|---|---|
| `RocksStoreTest.aReaderNeverSeesAShardEmpty...` | It now waits for staging before it installs. The old form fails with an empty shard, which we first took for a race in the product. But `Store.install` now demands that wait, and `SnapshotReceiver` installs only from that callback |
| `AdmissionTest.timersOfManyObjects...` | The old count of constructions gives 432, under its floor of 500, because it left out objects still in memory. Timers fired have the same bounds. The ceiling on constructions is back |
| `FailingKindTest`, `FailingNeighboursTest`, `InheritedCallsTest`, `LastChancesTest` | Their times and counts are those of 2a26d295, or tighter. Apart from the bug above, old forms fail only where a timer had to pass a call in doubt, or where a known bug is gone |
| `UntriedCallsTest`'s cases of an accepted loss, the rate and a slow log | Kept in `InheritedCallsTest` and `CallsTest`, the last with 31 s for 36 |
| `CallsTest`, `MissedAnswersTest` | One kind fills seven eighths of the slots, as `Destination` documents. Both are still exact |
| `QuarantineTest` (three) | A stuck object is no longer suspended for its calls, and the promise says so. Its neighbour is served as soon |
| `TurnTest.idleObjectsAreCharged...` | With the old outlet, 20 objects stay and not under 7. Their messages are charged to the outlet instead, so the test needs a small one |
| `ManyTimersTest`'s "under 100" and "under 20" | Now 101 and 501. They showed that the timers' window was full, and there is none |
| `FaithfulnessTest` | 1,002 attempts in "at least 1,000" leaps, so 1,000 was no true bound. Tightened from 1,100 to 1,010 |
| `LargeValuesTest` | Exactly 12 rows for under 12: a load is now a scan, of three rows |
| `SeedingStoriesTest` | Stricter: one snapshot where several were needed, ten windows of writes for one, and three known bugs now pass. The slow voter's stories begin at its first snapshot, not its fourth |
| `RegressionStoriesTest.aCheckpointInTheMiddle...` | It only waits for the two frames that it then uses |
| `CopiesTest` | Pinned entries go to the archive and stop no write, so the reserve and its test are gone. A stuck archive's memory has a bound |
| `ScoutTest`, `OutagesTest`, `HangUpsTest` to `FailoverTest` | As strict. The cases of second tries went with those. `HttpCallsTest` keeps the hang-ups on real sockets |
| `CatchingUpTest`, `QuotaTest`, `BulkheadTest`, `UpgradeIT.anOperatorMayDrop...` | The same limits, or more exact ones. A drop of no event is now an error |
| the six plants | Each is the same bug |
| the simulator and the faults module | No check is weaker, and there are new faults. The Python scripts were only restyled, by their syntax trees |

## Replaced later, in the work on calls

| test | what changed, and why |
|---|---|
| `InheritedCallsTest.aTimerWaitsWhileOnlyTheRateHoldsItsCallBack` | It wanted the charge answered last of four, and then the expiry. A plain timer's own call now goes ahead. It wants each of the four answers once, and the expiry after all of them. The workload and times are the same |
| `InheritedCallsTest.aBacklogThatNobodyHasSentMakesNoTimerASecondLate` | It wanted a timer to fire past 2,900 inherited calls, which rule A2 forbids. Its heir has the same backlog, rate and 900 ms, for a read, a timer that guards nothing and the charge's answer. The expiry must follow the last answer within 30 ms |

## Changed later, in the work on overload

| test | what changed, and why |
|---|---|
| `CoDelTest` and `ThrottleTest`, three each | They were expected to fail, and now assert their old limits. The two that wanted exactly 512 want at most 512, since the allowance is now 256 to 512 |
| `ThrottleTest`, all | No request had a key of its client's. Each now has one of its own, but for the two tests of such clients, where a thousand keys go round. No limit moved, but see [the second review](#the-second-review) |

## Changed later, in the work on the fleet

| test | what changed, and why |
|---|---|
| `HeatTest.anOwnerThatGetsLittleDoneDoesNotOverruleWhatIsExpected` | Owners measure nothing now, so the low figure comes as demand. A weight is 250 writes and not 1,000, so it expects the weights of the same rates, at the same times |
| `BalancingTest` | The same rates and limits. A rate of 40,000 weighs four times as much |
| `bench fleet` | Half of its holds send a ticket, which counts as a write. So 1,333 writes are 533 holds, not 667. `--with-account 0` gives the old load |

## Gone with their mechanism

`OverlayTest`, `VersionTableTest` and `WritesTest` have heirs in `TablesTest`, `PaceTest` in `LingerTest`, and `ReadBackTest` in `WakingTest`. `ListerTest` was rewritten for the directory, with 100 deleted objects for 100,000, and an exact count of rows.

Three cases have no heir: the millisecond for which `DispatchersTest` had calls gather, the order of timers when a node's windows fill, and a generation that was due after 1,000 deleted ranges, which are now found by binary search.

## The second review

It covers 796b9770 to 2cf9ef53, by the diff and not by the lists above. The reviewer wrote none of the code. **One change had hidden a missed limit. None hid a lost write or a wrong answer.**

| test | the old form on the new code | verdict |
|---|---|---|
| `ThrottleTest`, whose requests were given keys | Eight of ten pass | **Weaker.** Clients without keys are rationed by a rule of their own, which nothing tested any more. Eight tests now run both ways, one of them after a fix in d3b385d5. The other that failed is [expected to](bugs/clients-without-keys-in-an-overload.md) |
| `CoDelTest`'s two "at most 512" | Both pass | Loosened without need. They want exactly 512 again |
| `InheritedCallsTest.aTimerWaitsWhileOnlyTheRate...` | Fails: the charge is third of four, and the expiry is still last | Good cause. Nothing promises an order among calls. The new form also counts each answer |
| `InheritedCallsTest.aBacklogThatNobodyHasSent...` | Still an expected failure | Good cause. It could pass only by breaking A2, as the contract counts every new epoch as doubt. Its heir asserts all that it did. The wait is longer than at 2a26d295, and keeps its row in the known issues |
| `CoDelTest`'s third, `MailboxTest`, `ManyTimersTest` (two), `FailingNeighboursTest` | | They were expected to fail, and now assert the limits that they had been missing, with the same workloads |
| `WorkersTest`, the seeding, starvation and slow-link stories | | Cases were only added. The old seeding stories still have no spare node |
| `BalancingTest`, `HeatTest` | | The same cases through a new interface, and new ones. `HeatTest` takes its weights from `Weights.of` where it had 41 and 2 |
| `SecurityTest.nothingUsesJavaDeserialization` | | Moved to `PackagesTest`, in the module that sees all the others |
| `BacklogStoriesTest`, new, and corrected by its author after it failed | Never committed, so judged by the author's account | The turn's cost was halved, and the load is still 0.59, so the first cost left next to no spare time. The guessed 6 s became a derived 7.3, and the system takes 6.3. Good cause, but a bound that follows the load would grow to 20 s if work got dearer. The load may now be 0.65 at most, not 0.8 |
| the new story of a slow voter that is replaced, corrected likewise | Never committed | It had come to assert only the voters. It also waits for the newcomer to be in sync now, and passes |
| `MemoryKeeperTest`, corrected likewise | Never committed | Sound. It holds the keeper back, and sees the socket close while the memory is still mapped |
| the sockets' two harnesses, corrected likewise | Never committed | Good cause. A real connection keeps its messages' order, and the judge reads the same lines with another separator |
| the plants, the model, the simulator's and the check's judges | | Renames, and two new judges. Work has a cost only in stories that give it one, so seeds still interrupt turns |
| `faults/promises.md` | | One line is narrower: a backlog is assured of equal turns only up to 512 calls under way. No test moved with it, and it is what lets new calls pass after an outage |

**`bench sale` is no kinder.** Its defaults, its crowd, the timing of a wait and the audit's rules are the same. `--warmup` is off by default, and the audit only reads more at once.
Two figures need care. "The sale's full rate" compares answers with requests that were due, and double clicks add about 1% to the answers alone. And `bench fleet` now counts tickets among its writes, so it makes a fifth fewer holds than before.

**The new code was read too,** for a lost write or a wrong answer, and none was found: deferred writes and logged rows, rows that only the log has, the wake row, direct JSON, gathered frames, refusals after an attempt that may have run, replies that wait, and sockets.
Rows that only the log has had just three tests, none with an undone turn. `OutboxModelTest` now drives them at random. It passed 300 seeds, and runs 40. Of those, 2 fail if the latest deletions never reach the tables, and 25 if a row that is put back does not.

The outside check passed with fresh seeds, on a crowded machine: 12016 at eb00d1f9, 61975 at 23eeb0dd, 87453 at 85c400be, and 149036 at e3fc17bb. None saw a SIGTERM with requests in hand, and the check uses no sockets or replies that wait. `ForumSimulationTest` passed 60 fresh seeds for those.

`MemoryKeeper`'s child starts before any port or data folder is opened. In a real cluster it held no lock and no data file, and it had exited 1.5 s after its node was killed, when we first looked.

## The third review

A reviewer who wrote none of it read every change to an existing test, plant, judge or benchmark from d8d7fdef to 6e8c05cd. Old forms were not run again.

| what changed | verdict |
|---|---|
| `bench/overloads.py` dropped `--connections 8000` from its surges (eeb9e652) | **Kinder,** since the pool of the base rate lets less of a crowd in. Restored, and the smaller pool has names of its own. That a killed owner now returns within the run is harder |
| `bench/untuned.py` checked only the echo of a chat line, and no longer its number (e24c3432) | **Weaker,** since a lost or doubled line passed. Restored, in a form that allows for threads |
| the benchmark's provider times an abandoned charge from its first attempt (401893ec) | No kinder. No such charge is answered sooner, so more holds expire. The audit is the same |
| the benchmark's counts for each node became histograms | The same rule: one bucket ends at the goal, and 1% may be beyond it |
| `PaceStoriesTest`'s known bug was given turns of 1 ms (0f1fd0c5) | Good cause. The bug had stopped showing without being mended. The assertion is the same |
| `ThrottleTest`'s clients without keys | Stricter. It was expected to fail, and now asserts its limit, with the same workload |
| `ForumAudit`, `ForumJudge`, `ForumSimulation`, `MemberTest` | Stricter. Rules were only added |
| `GatheringStoriesTest` failed | The product was changed (0b4bb3cb), and the test was not |
| `KeyFilterTest` allows 83 MiB where it had 67, and `TableFilterTest` needs twice the keys to overflow a filter (66b86db3) | **A limit was loosened,** on purpose, and is not restored. The filter must now hold 85.8 million keys, not 30, with the same bound on false alarms. By calculation it reaches its full size at 21 million keys, so it is larger than before from there on |
| the rename of 81290483 | Compared word by word. No number, operator or assertion changed |
| all others | New cases, renames, or helpers that were moved |

The reviewer's own four corrections of the outside check were reviewed by others: see [its verdicts](../faults/outside/verdicts.md#at-d8d7fdef-and-just-after).

## The fourth review

A reviewer who wrote none of it read every change to an existing test, plant, judge or benchmark from 6e8c05cd to 729f496c. Old forms were not run again, and the counts of failing salts are their author's.

| what changed | verdict |
|---|---|
| a case of `BalancingTest` was withdrawn (ed5b9592) | Good cause. It tested only the rule of ff314fb3, which went with it. The test and `OwnerMoves` were then exactly as before that rule |
| `ThriftStoriesTest` left a follower's sync out of a wait (f5eae36e) | **Weaker,** since what it left out had no bound, so a follower could dawdle. It now has one (29e299ab). The whole wait may be 20.4 ms, not 15, but only if that sync is slow |
| `LogStoriesTest` makes each run's last hold a second later | **Narrower,** with good cause: it failed 82 of 200 salts for a tail that is rightly copied once. The bound is the same, but it no longer covers a kill just after a burst |
| `StallStoryTest`, `LostAnswerStoriesTest`, `TakeoverStoriesTest` | As strict. Each now makes sure of the setting that it had left to the dice, and asserts the same |
| `CatchUpStoriesTest`, `ReplicaStoriesTest` | As strict about data. Their setup may now repeat a request for 50 ms |
| `BacklogStoriesTest`, `PaceStoriesTest` | As strict. Only refusals from before the first show exists are left out, and the second now counts 503 too |
| `MisbehavingServiceTest` no longer wants doubt after one thread's stall on HTTP/1.1 (4e4b5944) | Good cause. Its successors cover every wire, and also demand that an answer is read. **Reading that change found a gap:** one ping could end the wait for an HTTP/2 socket to drain, so a timer could pass an approval. Mended in 6008aad2 |
| `ForumJudge`, `ForumSimulation` (7de456a0) | Stricter. Rules were added, and a third of the questions became forms |
| `StealWatchTest` | It follows a new policy, and pins it as exactly as the old one |
| the benchmark's watchers give up unacknowledged bytes after 8 s (fdab020a) | No kinder. That is their keep-alive's limit, and the kernel of a paused node still acknowledges |
| `bench/fleet.py` gives all nodes one name for the provider (02e99f26) | The same load. Relays now apply pushes, so its figures cannot be compared with earlier ones |
| the plant `early-payment` | The same bug |
| `LossAfterRestoreIT` waits for an even spread before it picks its victims (66c59e2f) | As strict. It makes sure that the loss which it is about takes place |
| `RecipesTest`; the benchmark's rate for each second (bffdd255) | The first pins a new policy. The second is stricter, since requests that were given up no longer count |
| all others | New cases, or new parameters with the old values |
