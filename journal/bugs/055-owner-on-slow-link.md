# An owner on a slow link was never replaced

An owner whose writes wait 3 s for a majority now says so, and its followers replace it. A long frame no longer passes for silence.

**How it showed.** With one node's uplink at 1 Mbit/s, no write was answered within 5 s, and that node stayed the owner. The opposite happened
when every link was slow: one write of 3.9 MB at 50 Mbit/s deposed nine healthy owners in turn.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** Heartbeats queue behind entries. Behind many small ones they come late but steadily, and behind a large one they stop.

**The fix.**

- The owner times its entries and rounds (`Lag`). After 3 s it sends `Lagging` on the repair lane, past its own queue, and followers then doubt it.
- A node that has lagged in the last 45 s, for any shard, ignores that word from others. So only a majority of sound voters replaces a slow owner.
- A follower gives an owner 6 s, not 600 ms, while a frame from it is still arriving (`Network.isReceiving`).

**The tests** are in `SlowLinkStoriesTest`: one slow owner, two slow voters of five, a slow follower, every node slow, and one large write. `LinksTest` has the real links' part.

**The cost.** The wire has a new message. When every node is slow, a shard may still change hands once in 45 s, since nobody can know that the others have
not healed. The balancer may give the shard back once the slow node's probation ends, which costs another wait of some seconds. An owner whose disk has stalled
while its link is saturated may be replaced after 6 s, and not after 600 ms.

**What failed.** We first had the owner leave the shard out of its heartbeats, but that word waited in the same queue, for ten seconds and more. We then allowed
any two takeovers in 45 s. With every node slow, two former owners had full queues, their answers to a fence came after the claim had lapsed, and the shard had no owner at all.

**Review.** We ran the case that first showed it again, and it held. We read the fix for harm to an ordinary takeover. An owner whose machine dies in the middle of a frame is doubted after at most 750 ms, in place of 600 ms.
A slow owner whose followers cannot reach the coordinator keeps its shard and goes on serving (`aSlowOwnerThatNobodyCanReplaceGoesOnServing`). Four stories fail without the word of a lag, and one without the patience for a long frame.
