# Three stories failed under rare salts

**Two showed small faults of the system, and one was a mistake in the test.** None lost anything. They were found by a search for [tests that passed by luck](tests-that-passed-by-luck.md).

## A handover of a resting shard paused too long

`HandoverStoriesTest.theOwnerGoesOnIfTheCoordinatorDiesBeforeTheClaim` failed under 9 of 2,001 salts, with a hold that took just over 100 ms. We had supposed a slow sync, and were wrong.
`Replicator.handOver` did not wake a replica that rested, so its pause of 50 ms ended only with the next heartbeat. The balancer's handovers and those of a stopping node did wake it, so only the simulator met this.

Now every handover wakes the replica. The story is unchanged, and passes under all 2,001 salts. `soDoesOneThatWasAtRestWheneverItsNextHeartbeatIsDue` tries each phase of the heartbeat.
It failed without the fix under all ten salts that were tried, and passes under 501.

## The balancer copied a replica for nothing

`LateReturnStoryTest` failed under 3 of 130 salts. While an empty node was being filled, four copies at a time, the balancer evened out two other nodes, both of which still had to give to the empty one.

Now a node that has its share gets no more while one that lacks its share has copies arriving (`ReplicaMoves`). The cost is that those nodes are evened out later. Repairs, hot shards and the spread over zones do not wait.
The story is unchanged, and passes under those three salts. `BalancingTest.nodesThatMustAllGiveToAnEmptyOneAreNotEvenedOutFirst` has no dice, and failed without the fix.

## The slow spare was sometimes another spare

The stories of a slow spare in `SeedingStoriesTest` multiplied its disk's times by 600, and one draw in 64 is ten times as long again. With salt 13 the install took 44 s, which is
[an open bug](a-hopeless-newcomer-stopped-its-shard.md) with a story of its own. With salt 39 the spare took 1.6 s to answer its first fence. Writes rightly do not wait for that, but the stories counted them against the snapshot.

Each sync of that disk now takes a steady 257 ms, which is the former mean with its outliers. The load and the limits are unchanged. The main story also runs with an install that takes 24 s more, so that it meets
a long install every time, and not by chance. Both cases fail if the pacer lets all writes through.

All the stories were then run under 40 more salts. One failed, with salt 202: `aNewcomerThatStagesMoreSlowlyThanTheShardWritesIsFilledAllTheSame` had the same kind of disk, whose install took 48 s.
It now has the steady one too. It passes under 32 salts, that one among them, and fails without the pacer.
