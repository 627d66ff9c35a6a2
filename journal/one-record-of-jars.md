# One record of jars, and who runs a jar first

**The problem.** The record named the last deployed jar, and only a running node knew that it had since been restarted on another. So [an emptied node guessed](bugs/an-emptied-node-ran-a-replaced-jar.md), and [rollbacks were untrue](bugs/a-rollback-was-untrue.md).
And every node [ran a new jar's code](bugs/a-rehearsal-killed-every-node.md) before any had survived it.

## Restarts

| option | verdict |
|---|---|
| The record alone decides, and `--app` only founds a cluster | Some changes need restarts in turn, with mixed jars meanwhile. |
| A node's last report is its order | No new bytes. But during a trial a report names the trial's jar and id, and a node reports only after it has begun to serve. |
| The record has an order for each restarted node, which becomes the cluster's jar once all have it | **Chosen.** A node saves it once its jar is admitted, so a start that is refused orders nothing. |
| The record also has every node's `--app`, so that an emptied node can tell a change | A machine that is replaced from an old image would then bring its old jar back. |

The node's own note keeps its order too, and the node saves it again if the record lacks it. That covers a rebuilt coordinator, and format 11, whose record has no place for orders.
When the restarts become the cluster's jar, the deploy's id stays. Otherwise a node that was down at that moment would have "missed a deploy", and would ignore its next `--app`.

`DeploySeedsTest` plays the real record and choice against an operator's own account. It found three mistakes in the first version, all in trusting another node's report that it had been restarted:
one from before a deploy that went back (seed 5), one that named a trial's jar (633), and one from a node that was cut off during a trial (5221, 71690). From format 12 on, reports are not asked. 300,000 seeds then passed.
Under format 11 the last of the three remains, for the moment until such a node reports again.

## Who runs a jar first

The stages keep their names, order and counts, so nodes of both releases can carry one deploy. Only the work has moved: the other nodes fetch in the second stage, and check, rehearse and switch in the last.
A fifth stage would have let them all check before any switches. It needed a format, and the first nodes have run the jar by then in any case.

A busy first node skips its rehearsal, and the rehearsal's own code has then run nowhere. So the others rehearse only if a first node reports that it did. Having busy nodes rehearse [cost the sale too much](a-deploy-in-the-sale.md).

## The way back

Going back used to load the old jar afresh, which can fail where the serving load did not. The serving load is now set aside until the deploy is settled. It is given up sooner if any of its code must be stopped, if a secret changes or if the heap fills.
Objects drop their instances at the switch, and not again when that load is retired.

| a rollback | verdict |
|---|---|
| goes through the stages | One lost node ended it, and it is needed most when the present jar kills nodes. |
| is settled at once | If the earlier jar no longer loads, as after a change of secrets, no node could restart. |
| is settled once any one node has checked the jar | **Chosen.** |

## What was run

Three nodes of 2d95dd09 with a deployed jar were restarted in turn on this release, one of them back again and one with an empty disk, under writes. While the releases were mixed, each one's command deployed and rolled back through a node of the other.
All were then restarted on another `--app` under format 11, which became the cluster's jar at `finish-upgrade`. Every step ended on the right jar, and each of 1,492 writes got the next total. That was one run.

An application with Bouncy Castle 1.80, H2 2.3.232 and sqlite-jdbc 3.49.1.0 went through four deploys, a refused one and a rollback. All 7,824 requests succeeded, and a minute later each node had one load in memory.
A heap dump on the way had shown that the history of jars kept every node's first load for good, through the classes that its declarations name. It now keeps decoded copies.
