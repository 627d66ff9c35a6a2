# One slow table let the log grow until the node could not start

**Fixed.** A node whose checkpoint is overdue takes no more entries, and counts as stalled. A node [starts on a log of any length](017-restarts-pile-up-the-log.md).

**How it showed.** A node's table did not sync while 300 MB of overwrites arrived. It counted as well throughout, and after a kill it died at every start.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** Folds of overwrites need no table, so they went on, and nothing else looked at a checkpoint that did not end.

**The fix.** When a checkpoint has taken ten silences (6 s) and the log has since grown by three checkpoints' worth (192 MB), `Copies` has no room, and the node sends no heartbeats.
Both are needed: by time alone a quiet node with a slow table would lose its shards, and by bytes alone a fast one would.

**The tests.** `LogStoriesTest.aNodeWhoseCheckpointNeverEndsStopsWritingAndMakesWay`, and `aSlowCheckpointHoldsUpNothingWhileTheLogIsShort` for the other side.

**The cost.** If that happens on a majority at once, its shards serve nothing until a checkpoint ends.

**Review.** We ran the case that first showed it again, and it held. The one other way that we found for the log to grow without a checkpoint was [the shelf](017-restarts-pile-up-the-log.md).
We also let the checkpoints of all three nodes hang past the bound, and then ended the stall, with and without a kill. The shard served again with every hold (`aShardWhoseCheckpointsAllHangServesAgainOnceTheyEnd`). Without the fix, that story and the first one fail.
