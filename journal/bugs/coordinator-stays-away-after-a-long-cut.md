# After a long cut had healed, the coordinator had no quorum for 98 s

**Fixed.**

**How it showed.** Packets between its three members were dropped for 112 s. A node that died 5 s after the healing left its objects without an owner for 98 s.

**Found by** an independent test of replication and storage, on real processes at 965d927b.

**The cause.** ZooKeeper never times out the connections that carry votes. Those sent into the cut waited for the kernel's next retransmission, whose gaps double up to two minutes.

**The fix.** A member that has been looking for a leader for five seconds closes them, and its next votes open new ones (`Redialler`).

**Not chosen.** Keep-alive does not act on a connection with unacknowledged data, and Java's sockets have no `TCP_USER_TIMEOUT`.

**The cost.** One more thread, and new handshakes every five seconds while there is no quorum.

**The test** is `ElectionThreadsTest.membersElectALeaderThoughTheirConnectionsHaveFallenSilent`.
