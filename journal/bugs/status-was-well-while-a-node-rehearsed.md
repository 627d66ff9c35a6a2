# `status` exited with 0 while a node still rehearsed

**Fixed.** It exits with 3 while a node that is up takes no clients, and names the node.

**How it showed.** Found by a tester of the operator's tools. A rolling restart by the guide, with a rehearsal of 30 s, went on to each next node too early, and for 18 s all three refused connections.

**The cause.** A node answers the census as soon as it is a replica, and opens its clients' port only after its rehearsal. The census did not ask about that.

**The fix.** Each node's answer says whether it takes clients, and `GET /cluster` shows that as `takesClients`. Having the command ask each node's `/health/ready` would have left the wire alone, but `status` needs to reach only one node.

**The test.** `RehearsalIT.statusTellsNoRollingRestartToGoOnWhileANodeRehearses`, which was seen to fail without the fix.

**The cost.** The link's version goes from 5 to 6, so all nodes must be stopped for the upgrade to this build. Each step of a rolling restart now includes the rehearsal.

**A tester's attack, at 32e6737.** The tester reran the rolling restart with a rehearsal of 30 s, and `status` gave 0 only once the restarted node took clients. The guide still named the link's old version, which is corrected.
