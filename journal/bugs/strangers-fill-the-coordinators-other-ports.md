# Strangers filled the coordinator's other two ports

**Fixed.** On the port that nodes use, and on the recovery port, the oldest unfinished handshake now makes way for a newcomer.

**How it showed.** We looked for siblings of [076](076-stranger-stops-elections.md). With 512 unfinished handshakes on the first port, or 256 on the second, a member's own handshake was refused.
The first would keep every node from its coordinator after an election, and the second a member from recovering its disk.

**Cause.** Both bounds, ZooKeeper's and that of the JDK's HTTP server, refuse the newest connection.

**Fix.** `ClientPort` replaces ZooKeeper's bound. The JDK's server has no such hook, so `MemberServer` answers the recovery port's two GETs itself, behind `Handshakes`. The requests and answers are HTTP as before.

**Test.** `StrangersTest.aMemberGetsThroughAPortThatStrangersHaveFilled`.

**Cost.** One more of ZooKeeper's fields is reached by reflection.
