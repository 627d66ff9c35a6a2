# Detours: an owner that only its voters reach

**Problem.** [At 300 hosts](the-fleet.md), a few owners kept their links to their voters and could open no others. Nobody had a reason
to replace them, so requests, messages and watchers on other nodes went unanswered, and `status` said that those shards had no owner.

**Options.** Forwarders could depose the owner, which gives that power to any node with one bad link. Or a voter could take the
request on as its own errand. But then two forwarders would each be repeating it, and the rules that keep "seat taken" from being
followed by a charge ([forwarding](forwarding-and-keys.md)) assume one. Pushes would need a second mechanism too.

**Choice.** A voter passes on whole frames, and keeps nothing (`Detours`). Frames are numbered from end to end, so a change of
way is just loss or reordering, which forwarders and relays already survive. A passed frame is always sent directly, so there are at
most two hops. Replication's frames are refused there, so a detour cannot keep an owner in place or remove one.

When errands have waited 100 ms, the node pings the owner. After 400 ms without an answer it also pings through each voter, and takes
the first way that answers. A slow owner answers pings, so an overload moves nothing. The owner replies the way that it was asked.
Each end keeps trying the direct way, and returns to it on its own evidence: if each followed the other, frames in flight would
swing them back and forth.

**`status`** does not use detours. Followers report whether they hear their owner, and a shard whose owner only they hear is
`owner_out_of_reach`, which is not shut. The bad link is what the operator needs to know about.

**Not covered.** A node that reaches no voter of a shard gets no answer. The first request after a link fails waits about half a second.

**Tests.** `DetourStoriesTest`, `GreyFailureIT`, and a trial in half of all seeds. That trial was wrong at first: seed 1400 has bounds
so small that it refused four requests in five, and the trial blamed the link for a watcher that was not getting in. Its watchers now join before the crowd and after it ([the verdict](history-check.md)).
