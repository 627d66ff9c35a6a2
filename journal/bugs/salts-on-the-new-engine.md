# The stories under new salts, on the new engine

**Forty salts found three delays in the balancer, which are fixed, and eight mistakes in stories, which are mended. Three more stories failed under some salts, and were taken up later.** None showed a lost write or a wrong answer.

Every story ran under the salts 5001 to 5020 at 957e62d9. Sixteen of them failed some story, so any change that shifted the draws could have broken CI.
After the first mends (f5eae36e), 3 of the salts 5301 to 5320 did. A short story that had failed was then run under 200 salts, and those are the counts below.

## The system

Each made a hot shard's move wait for the balancer's next round, up to a second.

| salt | cause | fix | failures in 200 |
|---|---|---|---|
| 5004, 5011 | A node's first report of a crowd counts some of the calm before it. The sum stayed just below hot, and only a doubled rate is reported at once | The count after a rise is reported too | `theLargeOwnerReplacesBothFollowersInOneChange`: 36, and 0 with this and the next |
| 5031 | The handover was proposed 14 ms after the change of voters had settled. It did not happen, and was not proposed again | A hot step is repeated at each glance, for one round after the last step. That is up to 20 more drafts, which were not timed | one of those 36 |
| 5318 | The balancer died with the owner, and nodes told its successor nothing until their next round | A change of the roster brings a report | `theMoveGoesOnWhenItsOwnerDiesHalfWay`: 5, and then 0 |

Our first fix followed up only a report that a surge had caused. That left 5031, and 5084, in which the diluted report was a round's ordinary one.
`itMovesAsSoonWheneverInACountOfDemandItsCrowdComes` starts the crowd at 14 moments. Of 100 such moments, 10 failed before the first two fixes, three of the 14 among them, and none after.

## The stories

| story | failures in 200 | its mistake | now |
|---|---|---|---|
| `restartsDoNotPileUpTheLog` | 82 | A kill loses the unsynced note of what is committed, so the next start copies those entries once. That is no pile | A run's last hold comes a second later, and syncs the note. The bound is the same. With no such notes it fails under 10 of 10 salts |
| `StallStoryTest` | 54 | An attempt that is under way during the stall is in doubt, and its hold is rightly kept | The stall begins between attempts |
| `theHoldIsPaidThoughItsTimePassesWithNoOwner` | 6 | The takeover came within 2 ms, before the story took the coordinator away | It does that before the kill |
| `aWriteWaitsAtMostATickForTheFollowerThatHasStopped` | 5 | The other follower's sync took ten times its usual time | That round trip is taken off the wait, and 1 ms off the bound. A review found that a follower could then dawdle unseen, so the round trip has its own bound of 6.4 ms |
| `twoQuickTakeoversLeaveOneEntryAtEachPosition` | 10 | It compared the logs just as the idle owner had written one more entry | The second is counted from the last entry. It passes under 400 salts |
| the end of the `CatchUpStoriesTest` stories | 3 | They asked once for a handover, which is declined or called off while the heir is only close behind | They ask again for up to 50 ms |
| `deletingACopyDoesNotDeleteItsFence` | 2 | It asked once for a move, while the new owner was noting its fork | The same |
| three in `BacklogStoriesTest`, one in `PaceStoriesTest` | 2 and 1 of 20 | "Nobody was refused" counted a 429 for the story's first request, which is sent before any owner serves | They count from after that |

A wrong guess: that the fork's arrival in the record frees the owner. Waiting for that failed 43 times in 200.

## Still open

These stories are unchanged. We found no replacement as strict, and did not change the system for them.

| story | fails | cause |
|---|---|---|
| `aVoterThatIsAlwaysSlowerThanItsShardIsReplacedIfThereIsASpare` | 2 of 40: 5008, 5309 | **The system.** A voter is given up only once the ground that it has lost is half of its backlog, so a long snapshot puts that off. With 5008 the snapshot took 44 s, and the voter was replaced after 130 to 140 s. The story allows 100. 5309 was not traced |

Two more were open at first: see [the late bundle](a-bundle-waited-for-a-tick.md) and [the count of appends](a-story-counted-appends-by-luck.md).
