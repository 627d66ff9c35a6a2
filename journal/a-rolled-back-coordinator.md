# A coordinator that is rolled back to an old copy (D6, D7)

**Decision.** Nothing runs under a coordinator that is known to have gone back in time. A member whose mark proves it does not vote. A node that
proves it from its own disk or memory leaves a notice in the coordinator, which stops every other node. The way out is a rebuild.

## The problem

A test on real processes lost saved writes with every node's disk intact. Repair moved a shard from n1, n2 and n3 to n1, n4 and n5, and seven more writes were
saved. Everything was killed, and the coordinator's folder from before the repair was put back. n2 and n3 reopened the shard, a read gave 3 rows of 10, and
`holdfast status` exited with 0. In a variant, n4 and n5 deleted the only good copies as they started, because the record left them out.

We had believed that nodes refuse old records. They compared only the epoch of their log with the record's, and a change of replicas does not raise the epoch. The newer
record was on their disks (R1), and was overwritten unread. The member had even logged that its disk was behind its mark, and then erased the mark and served.

## What we chose, and what we did not

- **The member keeps its mark, and does not start from a copy behind it.** Erasing the mark would let the next automatic restart serve. One member's mark is no proof,
  since it can count a write that was never committed. So a member of an ensemble does not exit: it waits, and joins if the others form a quorum. A majority of such marks
  means that none forms. Empty disks are exempt, because a rebuild begins with them.
- **One node's refusal stops all of them.** Otherwise the rest would take the refusing nodes for dead, repair around them, and invite the operator to accept a loss. The notice stops healthy
  owners too, which is a real cost. But a node cannot tell which history it is in, and the rebuild needs every node restarted anyway.
- **Ordering records by (epoch, version) is not enough.** One claim gives an old record a higher epoch than the true one. So a record must be one that could have been made from the
  remembered one: neither number falls, and an epoch keeps its owner. For the same reason a rebuild, which takes the highest epoch, could prefer the wrong voters. It now refuses two histories
  whose voters differ, and names both sides.
- **Nodes do not write their newer records back.** That would mend some shards, but not the run numbers, the barred names, or the epochs that only absent nodes know. A rebuild deals with all three.
- **A rebooted coordinator does not wait for every node.** One dead node would then block all takeovers after each reboot, and the next section shows that it is not needed.

## A wrong guess, and the real limit

We expected one case to stay open: no marks, and the replaced voters starting before everyone else. We wrote a story to show that limit, and it could not get there, because the second
replaced voter refused to start. R2 is the reason. A change of voters ends only after a majority of the old ones have saved its joint record, so every majority of them holds a witness.

What stays open is the loss of those witnesses as well, through old disks or an accepted loss. If a second history then overtakes the true one in both numbers, it passes for its
continuation. Detecting that needs each record's ancestry, which we do not keep. The argument is not in the Promela model, and no random seed rolls the coordinator back.

## Evidence

Before the change, one story in `RebuildStoriesTest` ended with two different entries durable at one position, and another with a shard that never reopened. In `EnsembleMemberTest`,
a lone member and a whole ensemble of three both served their old data.

After it, both real-process cases read 10 rows of 10 after a rebuild, with the member's mark and without it. In a run with 16 shards, the three nodes that were still
running when the coordinator came back old stopped by themselves, and all 40 objects were whole after the rebuild.
