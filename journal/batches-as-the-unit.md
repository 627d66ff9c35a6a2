# The batch is the unit

**Decision.** A worker runs an object's turns back to back, and hands them to the loop as one batch. A batch has one section of the log, one place at the gate and one charge for memory.
All the batches that reach a shard in one burst of the loop share an entry and a round. Each turn is still all or nothing. [The object engine](the-object-engine.md) has the design, and this entry has what building it showed.

## The problem

Each turn was a task for the loop, an entry, and a record at its gate. Each acknowledgment visited every object that had anything waiting. A hold and its answer were two entries, and a ticket two more.
Every entry is framed, sent, checksummed and applied on three nodes, so most of that cost lay outside the engine.

## How we measure

`./holdfast simulate engine` runs Larkfield on the production runtime, on one thread, with ten holds every half millisecond. We built it first, because a cluster's figures on a shared machine move by more than most changes do.
Its counts are exact. Its times are the thread's CPU, and still moved by a factor of two with the neighbours' use of the caches, so only runs made side by side compare.

| for one paid hold, side by side | worker, µs | loop, µs | entries |
|---|---|---|---|
| one show: a turn at a time | 15.3 | 2.9 | 2.00 |
| in batches | 11.7 | 1.6 | 0.11 |
| 60% with tickets: a turn at a time | 25.9 | 6.0 | 2.70 |
| in batches | 25.2 | 5.4 | 0.21 |
| each on a cold show: a turn at a time | 50.1 | 5.6 | 2.00 |
| in batches | 53.5 | 7.0 | 0.11 |

That is batches alone, with the earlier tables and outboxes. **For a cold object a batch saves nothing in the engine, and costs a little.** It has one turn, and pays for the lists of a batch. What it gains is the shared entry, whose cost this benchmark leaves out.
Garbage rose from 19.6 kB to 23.0, because the first version joined the turns' entries in a growing buffer. The tables' own sections replaced that.
Once calls and timers had left the loop too, it took 0.7 µs for a paid hold, within its budget of 1.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| How much does a worker take from the mailbox? | One event at a time, under a lock that is nearly always free. | All at once, as the design said. The loop could then neither refuse nor fail what sat behind a blocked turn. The mailbox is under 1% of the profile. |
| Do cold activations share a task? | No. One task is one batch, and the pool makes a burst of tasks cost one wake-up. | A list of activations in one task. One blocked handler would hold up the others, until somebody took the list back. |
| Do they share a hand-back? | Each posts a small task, and the loop collects all at its next flush. | A queue of our own in front of the loop's, which already wakes only once. |
| When does a batch need a round (G3)? | If any turn has an output and wrote nothing. | Only if no turn wrote. An entry accepted after the read arrived probably proves as much, but the round rides on that entry anyway, and the rule stays as it was modelled. |
| Who keeps activations' alarms? | The queues, in the agenda that they need for sleeping objects. | A second heap in the engine. We built it, and removed it before it was used. |
| What if a suspect's batch has other turns? | The accused turn starts a batch, since its accusation must be durable first. | Batches of one throughout. The turns after it prove nothing either way. |

**A fence now fails the running turn at once.** It used to wait for the worker to come back, and giving up a stuck turn compared counts of events to see whether that was safe.
Both now close the mailbox and then the batcher, under their locks. A turn is then either in a batch that the loop has, or can never commit.

**Answers still stand back for 200 ms.** After that, internal events get half of the time, by deficit round robin, and a request passes none that was 250 ms old when it came.
That last comparison keeps an overloaded object finishing what it has begun, and cannot starve a request, since only so many events are older than it.

The design gave answers their half at once, and we built that first. It assumed a worker with time to spare. We then played the real mailbox against random arrivals: 20,000 requests and 20,000 answers a second, of equal cost, and forty stalls a second that average 1 ms.

| a hold and its answer take | requests' p99 wait, ms: half at once | standing back | answers' p99: half at once | standing back |
|---|---|---|---|---|
| 20 µs | 2.2 | 1.7 | 2.2 | 2.6 |
| 30 µs | 2.9 | 1.8 | 2.8 | 3.6 |
| 40 µs | 4.2 | 2.0 | 5.5 | 6.8 |
| 46 µs | 14.0 | 2.0 | 8.1 | 17.8 |

That is a model, and we did not compare the two in a cluster. A failed attempt, a watermark and a timer's wake-up must be able to wait too. Each would otherwise take all earlier answers ahead with it, some hundreds of times a second.

**A feed's recent changes are stored once for a batch,** by a bookkeeping turn just before the seal, and no longer once for each change.

## What the worker still costs

**The budget of 7 µs and 3 kB is missed.** With four million seats and the sale's delays, a paid hold takes the worker 18 to 26 µs on our crowded machine, and leaves 15 kB. In a real node it took about 58 µs, before tables were hashed and a hot object kept its thread.

- **It waits for memory.** A third of the time is committing rows, and a fifth is an answer finding what its hold wrote 200 ms before. The samples sit on first touches of hash slots and pages. The mailbox, batch and gate are about 5%.
- **It is not the compiler.** Profiled code is over four times slower (117 µs), so we suspected that. But in a sale's third to seventh seconds, 93% of the owner's samples in turns were already in fully compiled code.
- **No collector cures it.** In three sets of runs side by side, ZGC took 26.5, 51.5 and 24.7 µs, and G1 with huge pages and compact headers 24.2, 32.5 and 26.6. Generational Shenandoah was within a seventh of ZGC. Compact headers alone saved a tenth of the garbage, and no time. Prefetching new objects past the cache cost 15 to 27%.
- **Larkfield's own map of seats** was 6%, with a node, a boxed key and a copy for each page. Larger blocks in the same hash map gained nothing, and an array of them halved it.
- **JSON stays on the worker.** Reading a body runs an author's constructors, which only a worker may do, and a kept reply is part of its turn's writes.

## Wrong guesses

- We charged a section's bytes to the gate's budget until its batch was released. The log's own bound already counts them, and three large turns then shut out a small neighbour (`BusyPairsTest`). They are now charged only until the loop has them.
- We let a turn that saves copies of retired values go straight on to its next attempt. Entries are now appended at the flush, so it outran the log's answer that it had no room (`RollbackTest`). It waits for the loop again.
