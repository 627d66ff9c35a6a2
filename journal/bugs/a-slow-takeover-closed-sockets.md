# A slow takeover closed sockets

**Fixed.** As for [watchers](007-frozen-watchers.md), a shard that only lacks an owner closes none.

**How it showed.** It was found by reading, and shown in the simulator. An owner died while the coordinator was away. After 20 s its objects' sockets were closed with 1013, though their shard had a majority and no other node could do better.

**Cause.** A session ended after 20 s without a receipt, whatever the reason.

**Fix.** That count stops halfway while the node hears a majority of the shard's voters, and no owner by any way (`Reachability.lacksOnlyAnOwner`).

**Cost.** Such sockets wait for as long as the takeover does.

**What stays.** A dead majority looks like a cut, beyond which the object may go on. So it still closes sockets and watchers after 20 s.

**Tests.** `SocketStoriesTest.aShardThatIsInTouchKeepsItsSocketsHoweverLongItHasNoOwner`, and for the other direction `aNodeThatIsCutOffSendsItsSocketsAway`.
