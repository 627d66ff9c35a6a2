# Three stories failed under rare salts

[Catching up from disk](../catching-up-from-disk.md) has since mended the install of 48 s that is left open here.

**All three showed faults of the system, and the third also a mistake in the test.** None lost anything. They were found by a search for [tests that passed by luck](tests-that-passed-by-luck.md).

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

The stories of a slow spare in `SeedingStoriesTest` multiplied its disk's times by 600, and one draw in 64 is ten times as long again. With salt 13 the install took 44 s, which met
[a bug of the system](a-hopeless-newcomer-stopped-its-shard.md) with a story of its own. With salt 39 the spare took 1.6 s to answer its first fence. Writes rightly do not wait for that, but the stories counted them against the snapshot.

Under salt 202, `aNewcomerThatStagesMoreSlowlyThanTheShardWritesIsFilledAllTheSame` had the same kind of disk, and met the same bug with an install of 48 s.

At first we gave both stories a disk whose syncs take a steady 257 ms, the former mean, and added a case whose install takes 24 s more. A review judged that milder: only salt 39 was the test's mistake, and the steady disk hid the bug that the other two had met.

So the newcomer's story has its old disk again. The spare's keeps the steady one, because of salt 39, and meets a long install every time, and not by chance:

- With 0 or 24 s more it is filled within the story's two minutes. Both cases fail if the pacer lets all writes through.
- With 48 s more it is not, since the first wait is in vain and the respite lasts 192 s. That is still open, so `andAsSoonIfItsInstallTakes48SecondsMore` has the same load and limits, and is expected to fail.
- `butThatSpareIsFilledLaterWhileWritesGoOn` shows that it is filled in the end, under a lighter and longer load.

They were run under the salts 0 to 13, 39 and 202. The newcomer's story passes under all of them, but a draw that makes its install outlast 32 s would still fail it.

**A tester's attack, at 8f615c05.** The tester compared the stories with fd075b4d's and ran them under the default salt; the restored disk is the old one, and the long installs make up for the steady one.
