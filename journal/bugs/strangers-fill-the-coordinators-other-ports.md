# Strangers filled the coordinator's other two ports

**Fixed.** On the port that nodes use, and on the recovery port, the oldest unfinished handshake now makes way for a newcomer.

**How it showed.** We looked for siblings of [076](076-stranger-stops-elections.md). With 256 unfinished handshakes on the recovery port, a member's own handshake was refused, which would keep it from recovering its disk.
We expected the same at 512 on the port that nodes use, and found that it had no bound at all, beyond ten seconds for each handshake.

**Cause.** The JDK's HTTP server refuses the newest connection. So would ZooKeeper, but it reads its setting before it knows that the port has TLS, and then ignores it.

**Fix.** `ClientPort` replaces ZooKeeper's bound. The JDK's server has no such hook, so `MemberServer` answers the recovery port's two GETs itself, behind `Handshakes`. The requests and answers are HTTP as before.

**Test.** `StrangersTest.aMemberGetsThroughAPortThatStrangersHaveFilled`.

**Cost.** One more of ZooKeeper's fields is reached by reflection.
