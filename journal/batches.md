# The batch is the unit

**Decision.** Turns of one object that run back to back share one log entry, one record at the gate and one hand-off to the loop. Calls, messages,
timers and request keys moved under their objects' hashes, and the loop no longer keeps any of them in a tree. A call's row is never read by a turn.

## The problem

With tickets, reads and listings in the mix, one show collapsed at 20,000 holds a second. A profile of fbaa771 at half that rate, on a busy machine, showed where the owner's time went:

| thread | share | cause |
|---|---|---|
| turns | 13% | each listing decoded every entry that the store lacked |
| turns | 12% | rows for calls and timers went into the overlay's hash table, and an answer read its call's row back |
| loop | 18% | a `TreeMap` of open calls, messages and timers, and the list of changes that corrected its pages |
| loop | 12% | taking results back, one turn at a time |

Each turn was also an entry of its own, which repeated the object's address in every key.

## Batches

A worker commits each turn to the object's open batch, and seals the batch when the mailbox is empty, after 0.5 ms, or at 256 turns or 256 KB. A write that a later turn
replaces is left out, so a counter is logged once a batch. The entry groups its changes by table, and a scan skips a group by its least and greatest key.

**A slow turn must not hold back the turns before it.** The worker cannot know beforehand that a turn will be slow. So the batch is under a lock, which the worker takes once a turn, and the loop
seals it when it has been open for a millisecond. That forbids any work at the end of a batch that needs the author's instance, so counters are still encoded at each change.

**A read in a batch that writes still asks for a round.** The entry's acknowledgments would prove as much, but the round rides on the same append, and G3 keeps its wording.

We weighed an ordered tree in memory for each map, and did not build it. Its values would live for about half a second, which is the age that cost the collector most
([the-hot-turn.md](the-hot-turn.md)). The write-back's sorted runs give the order instead.

## The log as the outbox

We considered logging calls in a form of their own, and making rows of them only at a checkpoint. Then every replica, snapshot and backup would have to know about outboxes.
The write-back already drops a row that is deleted soon after it is written, so a plain row costs RocksDB nothing, and the store stays a plain map.

What went is the cost on the two busy threads. The row is not indexed in the overlay, and the loop keeps the object that the turn made, in a list. Pages from the store need no correcting, because a lane reads only rows
that have passed the gate and that nothing can be deleting. An answer no longer asks whether its call is still open, since a row is never in memory twice.

- **Wrong guess: a lane may drop rows from its tail as soon as it is full, and wait for the store later.** A test that never folded again stopped with 14 of 7,463 messages undelivered. A row now leaves the tail only once the store has it.
- **An attack on the design, before it was built, found a hole.** A lane that a sweep reopens could load a row that was folded but still behind its gate. A turn of the object now marks where the released rows end.
- **Given up: the saved floor.** A new owner steps over the tombstones of answered calls once, on another thread, which took 15 ms for 300,000.

## Timers

Most of a sale's timers are cancelled within 200 ms. The loop used to see every one. It now sees only an object's alarm, and that changes when the object's earliest timer does.
We weighed keeping young timers in one row and in memory, but a show that is never paid would fall back to two rows anyway, and there would be two mechanisms.

A scan for the next timer would step over every cancelled row in the write-back. So the alarm counts cancellations, and a scan looks ahead by about a thousand of them.

## Request keys

They aged by shard, with one range deletion an hour, which a merge of two shards could not join. Each object now has its own generation, and a pass over the shard gives it a turn in which to age.
That costs an object with keys two small turns before it has none. A cold object that has no keys now makes one read for a request, and not two.

## The log's size

One batch of ten holds and ten answers was 6,967 bytes.

| | bytes | CPU for the batch |
|---|---|---|
| each key and value stripped of what it shares with the one before (computed, not built) | 5,090 | |
| LZ4, in Java | 2,660 | 18 µs |
| LZ4, native | 2,661 | 4 µs |

So the log compresses records of 1 KB or more. It uses Snappy, which the coordinator already needs, because LZ4's library leaves a file in the temporary folder for each killed process.
Links carry entries uncompressed. Checkpoints still go by the uncompressed size, since that is what a restart must hold in memory.
