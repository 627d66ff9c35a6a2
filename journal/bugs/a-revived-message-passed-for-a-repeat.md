# A revived message passed for a repeat

**Fixed.** An accepted loss cuts off the entries that a later takeover is known to have discarded (D10), so their messages do not come back.
One that comes back all the same is parked (see the end). That it cannot be handled in order is a limit of [the fault model](../../docs/fault-model.md).

**How it showed.** An owner in epoch 4 had an entry that was not durable, with the message (4, 443), when its shard's disks were copied. It was killed. Epoch 5 went on without the entry,
and a receiver in another shard accepted messages up to (5, 171). Then the disks went back to the copies, and an operator accepted the loss. The entry became part of the shard's history and its message was sent,
but the receiver acknowledged it as a repeat. So the sender's state said "sent", and the message was never handled.

**Found by** the simulator's sweep with `--losses` at e5fba434. Seed 6102746 broke `MESSAGES_OUTLIVE_A_LOSS`, as the only one of 3,000 from 6100001.

**The cause.** A receiver keeps only the highest number from each sender. That is enough if a loss only takes turns away, but this one also brought back a turn that nobody had seen.

**The fix.** Once an owner is established, it notes in the shard's record where the log that it took ended. A claimant under a waiver cuts off what earlier epochs wrote after such a fork.
A fork is noted only if a trusted majority proved the log complete, so what is cut off was never confirmed. That proof is as good as the marks (D2): after machines have gone back together with their memory, it can be wrong about
writes that the shard has already lost.

**What would not do.** We built two smaller fixes first.

| attempt | how it failed |
|---|---|
| The receiver keeps the highest number of each tenure, and handles a message that it has never accepted | The story's notes were handled in the order 1, 3, 2, 4. In the seed, letter 1645 was handled after letter 2183, and its question had been answered in epoch 5 already |
| Under a waiver, the claimant cuts off all that it does not know to be durable, if a later epoch was claimed | A disk learns late that an entry is durable, so this threw away confirmed writes. It broke eight of `RebuildStoriesTest`, and the story of a message that was confirmed just before the takeover |

**What forks cannot do.** No fork is known if eight more have been noted since, if the coordinator was rebuilt, if the takeover rested on unproven disks, or if its owner was replaced before it could write the note.
Every node keeps every record, so the list needs a bound, and an owner that waited for its note could not serve without the coordinator. Writes that an earlier loss gave up may be in the old disk's store, where nothing can cut them off.
Their messages can then only be dropped or be handled out of order.

**The tests.** `RevivedMessageStoriesTest` depends on no seed. Its story `norIfMoreOwnersHaveFollowedThanTheRecordRemembers` shows that order cannot be kept, and two others show that confirmed writes are kept. The model has no forks.
Any further write shifts a seed's draws, so the seed passes even with the first attempt. We therefore also ran it with what the receiver or the coordinator remembers kept outside the cluster, which leaves its history as it was until the loss.
Then it fails with the first attempt, and passes with the fix.

**The cost.** Each takeover or handover writes to the coordinator once more. No request waits for that, but a move or another handover can. A record grows by up to eight forks of three numbers each.
The link's version is 7, data folders have format 5, and a rebuild's report has format 3, so every node must stop for this upgrade. Earlier records and folders are read as they are.
If a claimant crashes with the cut on its disk and the barrier not, and no other copy reaches the waiver, `accept-loss` must be run again. We did not measure the cost in time.

**Parking the rest.** A review of the limits found that the silence was needless. A receiver now keeps the spans of numbers that a sender skipped at each change of its owner (`Gaps`).
A message in such a span was never accepted, so it is parked with a notice that says so, and the sender's later ones wait behind it. True repeats are still acknowledged.
At first the oldest were merged beyond 32 spans, which [caused a bug](a-late-repeat-passed-for-a-revived-message.md).
We did not have the sender flag all messages from before a loss: most of those are true repeats, and the operator would have had to guess.

It costs a byte in each receiver's mark, and a small row for each span. Spans are kept from format 7 on, so `accept-loss` still warns of writes that were given up before that.
`MessagesAfterLossTest.revivedMessagesThatNeverArrivedAreParkedAndHandledOnce` and the two after it failed without it.
