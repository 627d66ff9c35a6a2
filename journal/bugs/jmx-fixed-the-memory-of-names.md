# With JMX on, links remembered names for 30 s

**Fixed.**

**Found by** [the work on names](../names-and-other-programs-input.md).

**Cause.** JMX's agent looks a name up before `main`, and the JDK reads the times of its cache only once.

**Fix.** `NameCache` also sets the fields in which the JDK keeps them, and the command's jar opens their package. A JVM flag would not do: the JDK's own file outranks the one for failed look-ups.

**Cost.** It relies on three private fields, and does nothing on a JDK that lacks them. A name that the agent itself looked up is still kept for 30 s, once.

**Test.** `NameCacheTest.aNameIsFollowedAsItAppearsMovesAndFails`, with the real agent. On real nodes with JMX, a handler saw a moved name after 2.5 s, and before the fix it did not.
