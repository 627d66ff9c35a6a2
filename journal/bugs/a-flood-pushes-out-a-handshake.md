# A flood of connections pushes out a member's handshake

**Fixed, but for a flood from a member's own address.** A stranger who reaches a port of the coordinator's, and opens 256 connections there in the time of one handshake, had a member's connection closed. On the port that nodes use it takes 512.
While that pace lasts, elections and sessions can stall. Nothing is lost. A review of [the bound on handshakes](076-stranger-stops-elections.md) found it.

**Cause.** The oldest unfinished handshake made way. Until it has finished, a member's looks like any other but for its address.

**Fix.** The address that has most handshakes under way now gives up its oldest (`UnderWay`). Below the bound nothing changes, and neither does it if all come from one address.

**What was tried.** Refusing the newest was worse, since holding connections open was then enough. Keep these ports off public networks.

**Tests.** `UnderWayTest`. `StrangersTest.aFloodOfStrangersDoesNotPushOutAMembersHandshake` floods from the member's own address, and is still expected to fail.

**Cost.** At the bound, each new connection looks through up to 512 others. Against a stranger with an address for each connection, a host with two handshakes under way now loses one sooner.

**A tester's attack on the latest fix.** On three ports of a real member with TLS, a waiting handshake survived 800 connections from one other address, and from twenty. From its own address it was pushed out, as is recorded.

**A flood from many addresses** now pushes out only strangers, while those have half of the places. Known are the members' addresses, and those from which a handshake has succeeded (`Acquaintances`).
`UnderWayTest` has both halves. A node is a stranger until its first handshake with that run of the member. A member now resolves the others' names as it opens its ports.

From a member's own address, a stranger can send just what the member has sent so far, so no choice of whom to close can favour the member.
