# Deploying a jar

**The problem.** A new jar meant restarting every node in turn: 6 to 8 s each, so over half an hour for 300, with every socket dropped. A rollback took as long.

## Switching

| option | verdict |
|---|---|
| Hand a node's shards over, switch, and take them back | Not built. Each hot object would move twice, with its calls in doubt, and a cluster of one has nobody to hand over to. |
| Switch class loaders under running objects | **Chosen.** A change of secret already did that, with another build in the same epoch. |

The design had asked for the handover because of `LastWriter`, but its stamps no longer come round within an epoch. Three things did assume one jar for a run:

- An object was checked for renames once for each load into memory. It is now checked once for each build (`Turn.wasConstructedByItsBuild`).
- The gateway kept the first router, and the names that are retired or moved came from the first load. They now follow the serving one.
- Pools of calls, the authenticator's threads and the sockets' rows are made from the first load. A jar that changes those is refused (`Fixtures`), and so is one that changes a feed's types, since a relay would close its watchers.

Links need no renewal. They send the history of jars ahead of the next frame whenever it has changed, so a node only has to save it before it switches.

## Who drives

The command could have moved the stages on. An interrupted one would then leave a trial running for good. The rules are a pure function of the record and the nodes' reports, which any node applies after it has reported.
A first node that dies stops the deploy, and no other takes its place: the jar may be what killed it.

## Carrying the jar

A starting node needs the jar before it can register, and links need a registration. The admin port may be on loopback. So the peer port lends pieces of 256 KiB, one for each connection, to whoever passes TLS and names the digest.

## `--app` or the deployed jar

| option | verdict |
|---|---|
| The deployed jar always wins | A restart on a new jar, which some changes need, would silently do nothing. |
| An `--app` that the cluster has never seen wins | A rollback by restarts would do nothing, and a new node with an old image would run that. |
| Whichever the node was given last | **Chosen.** It notes its `--app`'s digest at each start and each deploy, so copying a deployed jar over that file is no order. |

## A deploy that goes back

A jar that had been copied over `--app`, and whose deploy had then stopped, was "given last", and ran at the next restart.

| option | verdict |
|---|---|
| Each node notes its `--app` at every stop | A jar that is refused because it needs restarts would then never run. A node that was away would miss the stop, which the next deploy erases. |
| Going back settles the jar before, as if that were deployed again | **Chosen.** Nodes that were away or emptied follow by the rules above, and no stored byte changes. A refusal before the jar has run settles nothing, nor does a stop while some node runs a third jar. |

## Turns that hang

A turn that a switch overtakes is undone when it ends, so one that has run for a second loses nothing by being given up at once, as `suspend` does. That holds only for another build:
after a reload of the same code, a long turn must keep its count of overtakings, or it would never get a load of its own.

One hot object that hangs is the worst case, so the trial can excuse none, as it does two failures. But a cold constructor on a full machine can take a second. So a node neither vouches nor complains while
a turn from its three seconds is stuck, and complains once that has outlasted a request's deadline. Three times as many as were stuck before the switch are excused, so that a jar which hangs can be replaced.

## Many nodes, and many deploys

Among 48 idle nodes on 20 cores, a deploy took 36 s and its rollback 10, in one run. Twenty of the 36 went to rehearsals, which on so full a machine answered almost nothing.

Three nodes took copies of Larkfield and rolled each back, with rehearsals of a second. We meant to make fifty switches, and had time for 28. These are one node's figures after a collection.

| after | loads of the application | classes | live heap, MB | other memory, MB | threads | files |
|---|---|---|---|---|---|---|
| 6 switches | 7 | 11,849 | 61.2 | 270 | 197 | 184 |
| 28 | 8 | 11,975 | 61.4 | 273 | 261 | 184 |
| a further minute | 2 | 11,275 | 59.8 | 258 | 83 | 182 |

A rehearsal's helper threads idle for a minute, and keep its classes until then. `DeployIT` counts the loads after six deploys, and keeps a socket busy through one. `SecurityIT` deploys under TLS.
