# A shard could be short when `drain` returned

**Fixed.** Found by an independent script that grows a cluster, drains one node and restarts another meanwhile. It failed at two commits, and passed at others.

**The cause.** The command waited only until the node held nothing, and then said that it could be switched off. It did not look at shards that were still catching up or being moved. We did not trace which of these the script had met.

**The fix.** It also waits until every shard is at full strength, and says how many are not.

**The cost.** A shard that is short for another reason keeps the command waiting. `--no-wait` returns at once, as before.

**The test** is `DrainCommandTest.norCanItBeSwitchedOffWhileAShardIsShort`, which failed without the fix.
