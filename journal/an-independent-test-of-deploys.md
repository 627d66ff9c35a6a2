# An independent test of deploys, and a review of replaced tests

A tester who wrote none of the changes read the code of deploys, and tried it on three real nodes, on four busy cores. The build was ad0177ae.
The first, third and fourth find each failed once more at 9520fda2.

## Finds

| find | runs that failed | control | at 2d95dd09 |
|---|---|---|---|
| [A restart during a deploy keeps the failed jar](bugs/a-restart-in-a-deploy-keeps-the-failed-jar.md) | 2 of 2 | passed | passed |
| [An outage in the first deploy ends the cluster](bugs/an-outage-in-the-first-deploy-ends-the-cluster.md) | 2 of 2 | passed | passed |
| [A deploy runs a shutdown hook](bugs/a-deploy-runs-a-jars-shutdown-hook.md) | 2 of 2 | passed | passed |
| [A refused jar takes the rollback away](bugs/a-refused-jar-takes-the-rollback-away.md) | 2 of 2 | passed | passed |
| [A refused jar changes the JDK's defaults](bugs/a-refused-jar-changes-the-jdks-defaults.md) | 2 of 2 | passed | failed |

## What held

- Fourteen clients sent keyed writes and reads to handlers that sleep and spin, through deploys, rollbacks and deploys that an operator ended.
  One run had no faults, and 9,861 writes. One had kills, kills of all, SIGTERM and an emptied disk in each step, and 12,465.
  No write was lost or doubled, no read was stale, none got 500, and the nodes always ended on one jar.
- A cluster of 2d95dd09 with a deployed jar was upgraded in turn, with a deploy and a rollback while it was mixed.
  After restarts on another jar, `finish-upgrade` and a kill of all, an emptied node ran the right jar.
- Through three deploys that were ended, of a jar that folds its feed otherwise, no watcher was closed, and old and new ones ended with the right view.
- With TLS, the token alone got 403 on each route that loads a jar, and the command said what it lacked. A member's folder deployed.

## Runs without a verdict

- The outage with one node did not start, since the launcher wanted three replicas.
- Two runs of replaced tests at 2d95dd09 were ended early, to free the machine. That of the sleeping timers was not repeated.

## Leads

All come from reading.

- If the first nodes are too busy to rehearse, no node does. A rehearsal that kills is then first met at a restart.
- If the node that is told had been restarted on a jar of its own, a later rollback gives that jar to every node.
- Putting the original `--app` back on one node, to undo such a restart, is an order for that old jar. Every node that restarts later follows it.
- During a trial, a thread of the JDK's common pool gets the old jar's security provider, though it runs the new jar's code.
- While a jar is only being checked, the serving jar uses its `ProxySelector`, `Authenticator` and `CookieHandler`.

## Replaced tests

Each was compared with its form at 2d95dd09, by reading. The names of all test methods were compared too, which showed the first row.

| test | verdict | why |
|---|---|---|
| `BacklogStoriesTest` | **Was lost; restored** | 535c1e7e wrote the backup's stories over the sale's seven fault stories. c82235b3 brought the file back, byte for byte |
| `DeployIT.anObjectThatARollbackLeavesWaiting…` | **Weaker** | The original was right: a refused jar changes nothing, so the rollback after it must work. The new order hides a regression |
| `BacklogOrderTest`, `TimeOutsAfterAnOutageTest.inheritBlocked` | **Weaker** | The assertions stay, but the largest backlog lifts the new bound of 16,384 open calls. "A short outage refuses and loses no hold" is no longer checked with the defaults, under which its outages of 2 and 4 s pass that bound. The originals were not wrong |
| `FewConnectionsTest.aCrowdThatWaits…` | **Weaker in one limit** | A wait of 150 ms cannot give 60 grants, but "some" is less than it does give. The time to answer is stricter, and the read is new |
| `ChokedServiceTest`, now `CallDebtTest` | **Wider, but weaker in two checks** | It has four limits, many shows and takeovers, and asserts what was a known bug. It has no heir of "under 200 holds expire unattempted in a hang". It excuses the first 4 s of a service that refuses, where the original wanted every hold |
| `DeploymentTest.aRollbackSkipsTheFirstNodes…` | As strict | It pins the stages exactly, and the manual now has one. Two new tests cover nodes that refuse |
| `AnonymousClientsTest`, now an IT | As strict | Same cases and assertions. A node now needs a coordinator before it loads a jar |
| `NodeServerIT.aNodeThatCannotStartSaysWhy` | As strict | Same messages. The taken port is now met before the jar is loaded |
| The stand-in store of the two cases of a slow backup | As strict | The cases are unchanged. The old store listed nothing, which no real one does, and nodes now read back |
| A lost base, for a base lost to an unmount | As strict | It wants every write, not any moment, and failed when run at 2d95dd09. It unmounts nothing, so the original was run too, with two unmounts and no demand for a stray base: nothing reached the bare folder, and it passed |
| Plants `ignored-notice`, `unpassed-notice` | As strict | The plants are unchanged, and the story must name the effect without a cause. Random seeds no longer catch them |
| `BackupStoriesTest.aBucketThatIsAway…` | As strict | The same bound, given to the setting that now holds it, and the same assertions |
| `faults/outside/moments.py` | Stricter, with one loose excuse | A kill of all excuses nothing, and has two more moments read. Clocks and rebuilds excuse only runs that were forbidden. "Ended within its state" is excused after any life that began a state, even one that finished it |
| `ShortOfDiskTest.aTimerThatDeletesItsObject…` | Stricter | It pinned a bug, and now asserts the fix |
| `BalancingTest.settle` | As strict | The same 100 rounds and limits, on the real plan |
| `sleeping-timers-fit-the-heap.py` | As strict | The same objects, heap, time and verdicts, watched for 10 s more |
| `a-spinning-authenticator-locks-nobody-out.py` | As strict | 80 requests for 65, and the same verdict. Like the original, it passes a node that is not ready |
| `HungAtADeployTest` | Stricter | The original pinned a breach of the contract. The heir bounds the expiry on both sides, and the test of timely approvals stays |
| `CallsInDoubtTest` | As strict | A turn that is given up is no cause of doubt in the contract. `GivenUpTurnsTest` covers both sides |
| `ChangesIT` | Slightly looser | The escape is right, since U+FFFD merged keys. But `tablesOf` strips every `u005c`, so it accepts a row with that escape or without |
| `GatewayTest` | As strict | Only the stand-in changed, and a new test counts the look-ups |
