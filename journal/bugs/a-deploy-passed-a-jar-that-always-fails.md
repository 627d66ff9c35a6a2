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

**Hangs and restarts** were leads of a later tester. Three turns that outlast their deadline now count as failures do. A node that still judges says so in its report, as a sixth stage, and its next run reads that report back. So it does with a proof.
The coordinator keeps the report, so the data folder needs nothing new. Taking every jar for unproved after a start would let one bad object undo last month's deploy. A start costs one more read, and a restarted node has forgotten how often the jar before failed.
`TurnWatchTest`, `DeployOrdersIT.soItDoesThoughTheNodeThatRunsThemHasBeenRestarted` and [a script](../../faults/outside/mended/an-unproved-jar-stays-though-it-serves-nobody.py) show both.

**A broken authenticator** was first left out. Counting its failures would let any stranger undo a deploy with three malformed tokens, at which many sound authenticators throw. Asking it only about a made-up request would refuse sound ones that expect more of a request.
Now both must hold, and the jar before is the measure. Most of its first calls have failed, and it fails on a made-up request without credentials, which the jar before had answered (`Stranger`).
That costs one made-up call of the old authenticator in each node at each deploy, and at most one of the new. `DeployOrdersIT.soDoesOneWhoseAuthenticatorFails…` and [a script](../../faults/outside/mended/an-unproved-jar-keeps-a-broken-authenticator.py) show it, and [another](../../faults/outside/mended/a-stranger-undoes-no-deploy.py) that strangers undo nothing.
The first version asked each jar about its own first route. An independent test of the fix added a route, at which an unchanged authenticator threw, and a stranger undid that deploy. Both now get the same request ([script](../../faults/outside/mended/a-new-route-lets-a-stranger-undo-a-deploy.py)).

**Still open.** An unproved jar stays if its authenticator fails only on requests with credentials ([script](../../faults/outside/open/slow/an-unproved-jar-that-fails-on-every-token-stays.py)). Until a sound token has been admitted, that looks just like a sound one that strangers have sent malformed tokens.
A node that has restarted since the deploy no longer knows what the jar before answered, and does not judge the authenticator. Nor is it judged in a jar that has dropped the route of the made-up request.

**Limits.** A rebuild of the coordinator ends the watch. As in any trial, only the routes that are used are judged, so a missing library that one reaches by reflection may go unnoticed.
