# Tests that passed by luck

Nine simulated tests held only for the draws of their one seed. One cause was a fault of the system, and the rest were mistakes in the tests.
The property `holdfast.salt` now gives every seed other draws ([how to use it](../../simulator/README.md#stories-and-plants)).

| test | cause | mend |
|---|---|---|
| `TestClusterTest.aRequestTakesEffectOnceWheneverTheCrashComes` | After quick takeovers a turn waits for a durable accusation, so the crash nearly always came before it. | Two tests, for a settled owner and a young one. Each failed under the plant `forgotten-key` with all 31 salts that we tried. |
| `ReplicaStoriesTest.aPowerCutInTheMiddleOfATruncationLeavesNoMixedLog` | The simulator took the owner's word for a voter that had just rebooted. | It asks each voter. The real `/cluster` already did (`ShardHealth`). |
| `HandoverStoriesTest`, two stories | **The system.** A claimant that had installed one voter's snapshot asked another voter for the entries after it. That one had not kept them, and sent a whole second snapshot. | Of equal logs, the claimant prefers its last lender (`Claimant`). Salts 9 and 114 showed it. |
| `ReplicaStoriesTest.aNewcomerThatIsWipedWhileItsPromotionIsOnItsWayDoesNotCount` | In 5 ms the owner had not always heard that its plan was written, and then no promotion was on its way. | The seed is withheld until it has. |
| `DetourStoriesTest.aRelayThatCannotProbeIsPushed...` | A simulated watcher may look only once a second, and the story gave it 700 ms. | It looks when the 700 ms are over. |
| `LostViewStoryTest` | The relay had missed the only surviving voter for two seconds. If it heard first that the others were barred, it was rightly cut off. | It misses that voter for one second. |
| `TestClusterTest.aCallWaitsForItsServiceThroughACrash` | It counted the attempts at the moment when the cluster was whole again, by which time two had not always arrived. | It demands an attempt before the crash, and another after it. |
| `AcceptedLossStoriesTest.anAcceptedLossDoesNotExcuse...` | The followers could be the majority for the hold, so the one copy that was left did not always have it. | The owner gets time to save it too. |

Some tests with real processes could have failed by chance too. We found these by reading, and saw none of them fail.

- `ConsoleIT` and `UnrulyIT` wrote the same jar while they ran side by side. Each now gets a file of its own.
- `UnrulyIT` and `BadInputIT` demand an unchanged epoch, which a handover by the balancer would have broken. Their balancer now waits 20 minutes.
- `HealingIT` and `LossAfterRestoreIT` demanded a clean `status` while a replica might be moving. They wait for moves, and fail at once on a node that is missed.
- `PaymentsIT` allows an expiry the contract's one second, and keeps that limit. A stall of the machine could break it, because a waking owner
  answered a read before it looked at its timers. That was a fault of the system, which `WaitingRoom` mends and `StallStoryTest` shows.

`holdfast check` also records how each process exited, in the launcher's log, and names the status when one stops by itself (`Obituaries`).

**Review.** Somebody who had not written the replacements read each against the old test, and found none weaker in what it is there to show. Two allow more time:
`aCallWaitsForItsServiceThroughACrash` a second, and `cleanStatus` as long as a move takes, though it still fails at once on a shard that is shut or a node that is missed.
The simulated tests in the table passed under salts 1 to 100, and both tests of a repeated request failed under the plant `forgotten-key` with all 20 salts that were tried.
Every story and every test of the test kit was run under twenty salts, and `LostAnswerStoriesTest` under 200. That found four things.

| what | the mend |
|---|---|
| Without the claimant's mend, no test failed unless it was salted. | `aClaimantKeepsToItsLenderThoughAnEqualLogIsOfferedMeanwhile` fails without it under all 31 salts that were tried. |
| The detour's story says that the watcher falls behind once the lease ends, which also held if it had merely not looked. | It looks. |
| `theHoldIsPaidThoughItsTimePassesWithNoOwner` failed with salt 8. One answer in 64 takes the simulated provider ten times as long, and past 800 ms the story is [the open bug](001-approved-hold-expires.md), which has its own. | The provider takes 700 ms, which is longer than it nearly ever did. |
| The known bug `expiry-behind-a-backlog` did not show with salt 105. The buyer needed seven attempts and six seconds, with one node of three dead, and by then the backlog was gone. | The dead node is started again. |

## A search for tests that depend on timing

After two builds had failed by chance, the tests with real threads and processes were repeated on a machine with three times more work than cores. Those of one process were also run
on a starved core, in shuffled order, and with an agent that put random sleeps of up to 160 ms before calls. The stories were run under some 75 salts. Five things were mended.

| what | cause | mend |
|---|---|---|
| Every test that pauses a node, and `holdfast check` | `kill -STOP` returns before the process has stopped. In a trial on the busy machine, a JVM still answered after 10 of 1,000 such signals. A "paused" follower could so have confirmed a write, and a disk could have been copied while it changed. No test was seen to fail for it. | `Member.pause` waits until Linux shows the process as stopped. `MemberTest` fails without that. |
| `WorkersTest.slowTasksGetNoMoreThreadsThanTheHeapHasRoomFor` | Its tasks "computed" by calling `Thread.yield`, which is native and gets almost no time on a busy core. The watchdog rightly took them for blocked. Beside eight busy loops on one core it failed 12 times of 12. | They spin in Java, and it passed 12 of 12 there. Its assertions are unchanged. |
| `UnderLoadIT.noPromiseIsBrokenByAMixOfFaults` | It failed once, with six times more work than cores: a node had dropped a watcher 2.1 s after both its peers were killed, as it should. The check dated their silence from when they were seen to have gone, a second after the signal. | A silence begins with its signal (`Member.silencedAt`). The judge's limits are unchanged. It has [its own entry](the-check-dated-a-kill-late.md). |
| The tests that use a browser | Selenium picked its driver's port at random, among those that other tests had reserved for their nodes. This was found by reading. | It gets a reserved port. |
| `PaceStoriesTest.aShowWhoseEveryTurnWaitsForTheLogStillTurnsACrowdAway` | It failed under 11 of 40 salts. Its slow disks sometimes took ten times longer still, and in each of the five failures that we traced that brought a takeover. A new owner admits a burst of its own, which the story did not allow for. | Each sync takes a steady 130 ms, about the former mean. With the same load and limit it passes under 200 salts, and fails without its fix under all 20 that were tried. |

Three more stories failed under a few salts, and [were mended later](three-stories-failed-under-rare-salts.md). The new engine had [a search of its own](salts-on-the-new-engine.md).
`SimulatorTest.aSeedTellsTheSameStoryInAnotherProcess` failed under every salt, since the salt was not passed to the other process. Now it is.

**The hunt for a trusted old disk,** by outside checks alone, caught its plant so seldom that a change to the calls left it uncaught in 4,000 seeds. Its storms now have only old disks, isolation and kills.
Seed 43 catches it, and the first 64 pass without the plant. The checks and the bound are the same, and the hunt with inside checks keeps the usual storm.
