# Five limits of the operator's tools

**Open.** They come from [a trial as an operator](../an-operators-trial.md) and from earlier records. None loses data or gives a wrong answer. The DNS cache and the old cluster have no test.

| limit | what we tried |
|---|---|
| `calls` lacks a refusal's body. | We added the body to the call's last failure, and ran three nodes against a mock that quotes the key which it refuses. The token then stood in the command's output, in all three nodes' write-ahead logs and in a backup, which the guide forbids. So we undid it. A body that is kept only in memory was not built. [A script](../../faults/outside/open/slow/calls-lacks-a-refusals-body.py) shows it. |
| The Java client follows its JVM's DNS cache. | We moved a name from a dead address to a node's. A read ended in `NotRun` after 31 s, and took 1.4 s with `-Dsun.net.inetaddr.ttl=1`. That setting is the whole JVM's, and the JDK's HTTP client takes no resolver, so the client leaves it to its program. |
| `expect` lasts only until the node that was told stops. | Nothing. That node keeps it only in memory. `AnnouncedSurgeStoriesTest.soItDoesIfTheNodeThatWasToldRestarts` is expected to fail. |
| A rebuild may need `--found` after a name is reused. | Without the check of replaced disks, `RebuildTest.aRosterThatHasOtherDisksForMostOfAShardStopsTheRebuild` fails: a rebuild goes on from disks that may lack saved writes. We tried no finer rule, and did not stage the reuse on real nodes. `RebuildTest.aReusedNameNeedsNoWord…` is expected to fail. |
| A cluster of 7a7a7a1 cannot be upgraded in place. | Nothing. [Its values have no names](../old-backups.md), so converting them needs the jar, which `restore --app` takes. |

**A sixth is fixed.** `check-app` did not say that a jar needs restarts, since only a node knew what its present jar had fixed. It now asks for digests of that, and applies the deploy's own rule (`JarOutline`). `DeployIT.aJarThatIsDamagedOrRefusedChangesNothing` shows it.
