# A rebuilt record is provisional until an owner serves under it

A record that `holdfast rebuild-coordinator` makes is now marked provisional. It justifies deleting no copy, and it replaces the record on a disk only
once an owner has passed T3 under it. So a rebuild that missed some disks can be repeated with them. This is rule R6 in
[the architecture](../docs/protocol.md#rebuilding-the-coordinator). One silent loss remains, and is stated there as a limit.

## The problem

A search on real processes lost confirmed writes twice, with every copy intact.

- A node had been dead since before the cluster grew. It reported first, its old roster was complete, and the rebuild ended without the three nodes that
  held the data. They were told to start on empty folders. A second rebuild heard every disk, but the stale node's record now had the highest
  epoch, so the three deleted their copies.
- Two volumes were unmounted during a rebuild, and the third voter was dead. The rebuild invented voters for a shard that no disk remembered. When the
  volumes came back, their nodes discarded the copies as those of non-members, and `accept-loss` said that none was left.

We had argued that a stale record is harmless, because its shard stays shut. That holds for takeovers. But nodes also save records and delete copies on a record's word.

## The options

These were weighed on paper, and only the last was built.

- **Refuse a rebuild that leaves a shard shut.** The operator would have to override that after every real loss, and the same deletions would follow.
- **Rank a rebuilt record by the record that it was made from.** The old record would still be overwritten, and with it the disk ids of the seats that the rebuild emptied.
- **Do not save the rebuilt record until an owner has passed T3.** The ranking stays as it was. A follower saves the record ahead of the owner's first
  entry, in the same log, so no entry is on a disk without it. The owner clears the mark as it does an operator's waiver, which costs one more write to the coordinator for each shard.

## What else changed

- If any shard would stay shut, the command waits for all of `--wait`. When every shard has a majority, R2 rules out later voters, and it goes on at once.
- The round of promises waits for every node that answered the first round. It used to start afresh, so a stale disk could win the race a second time.
- A starting node asked for the records only of shards in its store or its index. A non-member's copy that was still wholly in the log would have gone at the first checkpoint.
- Reports carry the schemas, which are in the coordinator before any node joins. A node with an empty disk had joined first and admitted a jar that renamed a cell. The others then
  took that jar for one that had run before.
- No message advises emptying a data folder.

## What the checks showed

All three scripts of the search now keep every write, or refuse the jar, on real processes. The model breaks without R6. It also taught us that R6 covers part of
what ranking by epoch did: with one claim, a model that ranks by version alone no longer breaks, so that case now has two.

## What a second search found

- **`accept-loss` waited only for voters.** Two nodes with copies that the rebuild had left out were restarting, so the shard opened empty, and they deleted
  their copies when they returned. Under a provisional record it now waits for every node that is not barred.
- **The balancer filled nodes that ran without their volumes.** They came to hold majorities of healthy shards, and 34 of 150 objects lost a write when the volumes were
  mounted for a second rebuild. The balancer now moves no replica while any record is provisional, or unknown to it. That was not enough: 28 objects
  still lost a write, because moves that were planned before the loss were finished afterwards, onto the empty folders. So a rebuild also calls off a plan
  that counts on a disk which did not report. Repairs still go on, because
  after a real loss an operator may take days to accept it, and the healthy shards should not stay short of a copy for that long.
- **The run on the empty folder overwrites the node's mark,** so the real volume is then judged lost, and a second rebuild leaves its shards shut. We did not keep one mark for each
  disk, because the overwritten mark is also what exposes a replaced disk that is put back, in the limit below. Only the operator knows which of the two
  it is. So the runbook has the operator empty the run folder of just those nodes, and the command points there.

## The limit that we kept

We have since [closed it](bugs/024-replaced-disks-in-a-rebuild.md), and [stopped repairs](bugs/029-repairs-onto-stand-in-folders.md) from filling such nodes.

A node gets a new disk and its seat, while a second voter is down. Later the old disk is put back, and the third voter's disk and the coordinator are lost. The
two disks that report are just what they would be had the new disk never existed, so the shard reopens with old data. An accepted loss has the same gap.

Making a reseat wait as C3 does would not close it, because the owner and the new disk are already a majority, and they are the two that vanish. The
alternative is to keep every shard shut that lacks any voter's disk, since after a rebuild no disk has proof. Then one dead disk would need the same word from the operator as a real
loss, who could check nothing more than the runbook already asks. So the runbook forbids putting a replaced disk back, the command warns whenever a disk is missing, and a story pins the case.
