# A deploy passed a jar whose every request failed

**Found by** three independent tests, on real processes, and a review.

**How it showed.** The command exited with 0, and requests then got 500: with a library that was cut short, with a constructor that throws, and with failing turns after an earlier jar had failed often.

**Cause.** The class path passed over whatever did not open as a jar. The check dropped what it knew of constructors. The usual share of failures went back to the node's start, and from a third on excused anything. Only turns were counted, and a node vouched for a jar that had run none.

**Fix.** A library that exists and is no whole jar is refused (`LibrarySearch`), and so is a missing one whose classes the application uses (`MissingLibraries`), and a constructor that throws where the present one does not. A trial is judged against the last minute of the jar that it replaces (`RecentTurns`), and fails if half of the former successes fail. Feeds and the authenticator are judged too, each by itself. The command sends the jar to a node that owns shards, which waits for a few turns if it had any.

**Tests.** `ClassPathTest`, `TurnWatchTest`, `DeployOrdersIT.aJarWhoseConstructorThrowsIsRefusedThoughNoRequestMeetsIt`.

**Cost.** A node no longer starts on a jar with a damaged library, even an unused one. A deploy on a cluster that has just fallen quiet takes seven seconds more. Each call of a feed or the authenticator adds to a counter.

## With no traffic

A trial without turns shows nothing, so such a jar was still deployed, and stayed.

**Fix.** Each node goes on watching until some node has seen three turns succeed (`Probation`). If most of its first turns fail before that, the cluster goes back, and `status` says why. The command says when a jar is still unproved.

| not taken | why |
|---|---|
| Refuse a deploy that had no turns. | An idle cluster could never get a new jar. |
| Judge the rehearsal's turns, or make requests up. | Most jars have no rehearsal, and nobody knows what body a route wants. |
| Go back at any later time if turns fail. | One bad object, or a stranger, could bring back a jar of last month. |

**Cost.** The first requests get 500 for a second or two. An idle cluster reads its nodes' reports once a second until the jar is proved. The proof travels as a fifth stage in a report, which earlier releases take for "all done".

**Tests.** `DeployOrdersIT.aJarThatHadNoTrafficInItsTrialGoesBackOnceItsFirstTurnsFail`, `DeploymentTest` and `TurnWatchTest`.

**Limits.** A node that restarts stops watching. As in any trial, only the routes that are used are judged, so a missing library that one reaches by reflection may go unnoticed.
