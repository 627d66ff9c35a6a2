# A deploy passed a jar whose every request failed

**Found by** three independent tests, on real processes, and a review.

**How it showed.** The command exited with 0, and requests then got 500: with a library that was cut short, with a constructor that throws, and with failing turns after an earlier jar had failed often.

**Cause.** The class path passed over whatever did not open as a jar. The check dropped what it knew of constructors. The usual share of failures went back to the node's start, and from a third on excused anything. Only turns were counted, and a node vouched for a jar that had run none.

**Fix.** A library that exists and is no whole jar is refused (`LibrarySearch`), and so is a missing one whose classes the application uses (`MissingLibraries`), and a constructor that throws where the present one does not. A trial is judged against the last minute of the jar that it replaces (`RecentTurns`), and fails if half of the former successes fail. Feeds and the authenticator are judged too, each by itself. The command sends the jar to a node that owns shards, which waits for a few turns if it had any.

**Tests.** `ClassPathTest`, `TurnWatchTest`, `DeployOrdersIT.aJarWhoseConstructorThrowsIsRefusedThoughNoRequestMeetsIt`.

**Cost.** A node no longer starts on a jar with a damaged library, even an unused one. A deploy on a cluster that has just fallen quiet takes seven seconds more. Each call of a feed or the authenticator adds to a counter.

**Still open.** On a cluster with no traffic, a jar whose handlers throw is still deployed. So is one that reaches a missing library only by reflection or through another library, though the command names it. Merged jars often keep a `Class-Path`, and `java -jar` runs them.
