# A flood of connections pushes out a member's handshake

**This is open.** A stranger who reaches a port of the coordinator's, and opens 256 connections there in the time of one handshake, has a member's connection closed. On the port that nodes use it takes 512.
While that pace lasts, elections and sessions can stall. Nothing is lost.

**Cause.** Unfinished handshakes are [bounded](076-stranger-stops-elections.md), and the oldest makes way. Until it has finished, a member's looks like any other.

**What was tried.** Refusing the newest was worse, since holding connections open was then enough. A share for each address would help only against a stranger with few addresses, and was not attempted. Keep these ports off public networks.

**Test.** `StrangersTest.aFloodOfStrangersDoesNotPushOutAMembersHandshake` is expected to fail.
