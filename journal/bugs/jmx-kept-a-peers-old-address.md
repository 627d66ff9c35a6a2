# With JMX on, a node kept a peer's old address for 30 s

**Fixed. Found by** a review of [how names are followed](../names-and-other-programs-input.md), and on record since.

**Cause.** JMX's agent looks a name up before `main`, and the JDK reads its cache's times only once. So `NameCache.shorten` came too late for links and for the coordinator's client.

**Fix.** `node.options` sets those times too. It costs nothing.

**Limits.** With such an agent, a failed look-up is still remembered for 10 s, since the JDK's own security file sets that. A member of the coordinator has no file of flags, and needs `-Dsun.net.inetaddr.ttl=1` beside JMX's.

**Test.** `NameCacheTest.andUnderANodesFlagsSoIsAPeers`. The test before it shows the old address without those flags. An early look-up stands in for the agent.
