# Watchers froze on connections that looked alive

**Fixed.** A relay now sends an object's watchers away when no owner has answered or pushed for 20 s and it hears no majority of that shard's voters.

**How it showed.** Four nodes split into halves, or one node of seven lost its links to an object's three replicas. The object went on changing.
A minute later the watchers on the far side still had the old view, with heartbeats arriving, on a node that was ready.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** A relay sat out 503s for ever, and `Reachability` judged only whole nodes. These nodes still heard half of their peers.

**The fix.** `Feeds` asks `Reachability` about the shard of each topic that has been silent for 20 s, and `Reachability` pings that shard's voters if they are
not its peers anyway. The node stays ready, and its other watchers stay. Silence alone is not enough: a shard that is in touch and has no owner changes nothing, so its watchers are not stale.

**What failed.** Our first version counted a voter as heard by any way. On seven real nodes the relay heard both followers by detours for their other shards, and still could not reach the owner.
A detour has only one helper, so now only a voter's own link counts.

**The tests.** `CutOffStoriesTest.aNodeThatHearsHalfOfItsPeersButNoMajorityOfOneShardSendsOnlyItsWatchersAway` and the one after it, and for the other direction
`aShardThatIsInTouchKeepsItsWatchersHoweverLongItHasNoOwner`. The simulator's watchers accept such an end only if the network really brought nothing from half of those voters.

**The cost.** A dead majority cannot be told from a cut, so after 20 s it closes its shard's watchers on healthy nodes too. A stranded watcher is stale for those 20 s.
We chose them so that two replicas which die together can be restarted first.

**Review.** Both outside scripts pass. By reading, a relay that hears a majority always has a detour to a working owner, since two majorities share a voter. That leaves an owner that answers and refuses, which [did freeze watchers](watchers-froze-beside-an-older-jar.md).
