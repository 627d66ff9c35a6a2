# The object engine: each object keeps its own books

**Decision.** An object's tables, request keys, timers, calls and messages all belong to its *activation*, which one thread runs at a time.
The loop sees three things of an object: events going in, sealed batches coming out, and one time at which to wake it.
The code is in `runtime/engine`. The protocol, the API, the simulator and the checkers stay.

## The problem

At 2a26d29 the sale is offered 20,000 holds a second and grants 4,800 to 8,800, on 16 to 19 cores. A bare program with the same sockets and syncs grants all, on under 8.

| cause | evidence |
|---|---|
| Each turn has its own entry, hand-back and place at the gate. | Batching them (3615063) doubled the capacity. |
| Calls, messages and timers belong to the shard, and cross its loop one by one, in tree maps. | They are 45% of the loop's 28 µs for a paid hold. Some 3,500 lines exist only to keep one object's backlog from its neighbours. |
| A cold object makes four or more reads. | A ticket costs 270 µs, and a hold on a cold show 720. |
| Being behind makes work dearer. | A listing goes from 1.3 ms to 5, and an answer from 16 µs to 45. |

**The budget,** for a paid hold without a ticket: 7 µs on the object's thread, 1 µs on the loop beyond I/O, no read of the store, 3 kB of garbage and 300 logged bytes. Tests assert the counts, and benchmarks the times.

## Threads

| thread | what it alone touches |
|---|---|
| the loop | replication, links, routing, gates, the table of activations, the alarms |
| a worker | one activation at a time: its instance, tables, outboxes and schedule |
| the calls' thread | a destination's connections and its `Dispatcher` |

They exchange immutable lists. The engine asks only that an activation's task is run, never inline, and may block. Whether the server runs it on a pool, or on the loop's own thread
between bursts with a standby ready to take the loop over, is the server's choice, so both can be measured on one engine.

## Rows

A key is a kind, a *label* (the object's 64-bit hash, type and id), a table, and a key within the table. A range of hashes is then one range of keys in each kind, which splits need.
Kinds 1 to 7 are those of the earlier layout, and exist only until they are migrated.

| kind | rows of an object | read by |
|---|---|---|
| 0 shard | none: the shard's origin, layout and crash marks, which hold for all its objects | a new owner |
| 8 state | the head; schemas; cells; a mark for each sender; maps | a load, and turns |
| 9 work | outboxes, schedule, request keys, parked events | turns, and only if the head says that the table may have rows |
| 10 wake | one, while it has work: when its schedule is next due, and which outlets it has items for | a new owner, and sweeps |
| 11 directory | one, empty, from its first write of state until it is deleted | listings, which then check each object of their type |
| 12 attention | one, while it is suspect or stopped, or has parked events or failing calls | a new owner, and operators |

An entry is a list of **sections**, each with one label and keys that leave it out. No section depends on another object's.

**A load is one scan** of the object's state, cut off after a few dozen rows or kilobytes. The head comes first. It has the life, the names that were last checked against a jar, the generations of request keys,
each outbox's floor, and which work tables may have rows. Work tables lie apart, so a load steps over none of their tombstones.

**What must be exact is written by the turn that makes it so:** that a table may have rows, that a wake-up is needed earlier, that an outlet has items. What only saves work (floors, later wake-ups, tables found empty) is written when a batch ends, and may be missing.

## Tables

`Tables` is an object's rows as its turns see them: a log of recent writes and reads, packed in a few arrays with one hash index, over the store. (Rows as objects [cost the collector most of a core](the-hot-turn.md).)

- A turn's writes can be undone alone. A batch's section leaves out what a later turn replaced.
- A row stays in memory until the store has applied it, and then while there is room.
- A table knows the range of keys in which it has **everything** in memory: what a scan covered, and all above its greatest stored key. A miss there reads nothing. A new object's tables know all.
- A table knows a key below which it is empty, so a map that is used as a queue steps over each tombstone once for each load.
- Order is built only when a scan asks, from the rows written since the last scan. A table that is never scanned pays nothing for it.

## Turns and batches

A worker takes all that is in the mailbox, and runs turns until none is left, half a millisecond has passed, or the batch is 256 kB. It then **seals** the batch:
one section, and one list each of replies, calls, messages and pushes. A turn that would take a section past an entry's limit seals the turns before it first. A lone request is a batch of one, and waits for nobody.

A worker cannot know that its next turn will block. So it commits each turn to the open batch under an uncontended lock, and the loop seals a batch that it finds open at two ticks.

The order within a batch is: outcomes of calls and messages, due timers, then requests and incoming messages. The first two get at most half of the time while the third waits, except that
a request never passes a timer that was 900 ms late when it came and is not blocked by a doubt (A3).

## The gate

Each activation has a queue of batches. One waits until the object's last write is durable (G2), and for a new round if any of its turns wrote nothing and has an output (G3).
G2's "and for no later write" now means no write of a later batch. All the sections that reach the loop in one burst share an entry, as far as they fit.

The shard keeps two queues of activations, one by position and one by round. Both only rise, so an acknowledgment costs what it releases, however many objects wait.
A release is one hand-off for each list. A fence fails every batch, and discards the activations (G4).

## One mechanism for calls, messages and timers

There are two structures, both made of the object's own rows. Since an activation reads them through its tables, it never sees a stale row, which is how [3615063 lost a message](the-work-on-batches.md).

**An outbox** is a queue by number, for each *outlet*: a kind of call, or messages. A number is the tenure's ordinal and a count that the shard's objects share. The turn that adds an item also hands it over with its batch, if the outlet has room and nothing older waits.
Otherwise a cursor reads it later. The activation keeps what it has handed over, so an outcome reads nothing. Below the **floor** every item is finished or has an entry in the schedule, so a stuck item holds back no cursor.

**The schedule** has named entries in order of their time, in a lane for timers and one for each outlet, so that retries which have no room hold up no timer. An entry is a row by name and a row by time. It is *waiting*, *blocked* or *parked*, and counts its failures.
An author's timer is an entry. **So is every retry:** an item that fails leaves memory, and the schedule brings it back. Back-off, parking and waiting for another jar are therefore written once, and outlive their owner. The ageing of request keys is an entry too, and so will be the deadlines of calls and of replies that wait.

| | an entry stands for | when it is due |
|---|---|---|
| timer | itself | its handler runs, unless it is blocked |
| call | one failed call, with its attempts, last outcome and doubt | it is handed over again |
| message | one receiver, whose open messages are *set aside* in rows by receiver and number | its oldest are sent again |

New items and retries take turns at an outlet's room.

**Messages.** Each attempt names its predecessor: the last earlier open message to that receiver. A receiver's open messages are either all in flight or all set aside, followed by those that the cursor has not reached. When one fails, or a receiver has more than its share in flight, all are set aside,
and the cursor appends to them until they have drained. The receiver's side is as before: a mark for each sender. A backup's hold stops the sending and the receipts at the shard, so no activation knows of it.

**Calls.** The `Dispatcher` makes one attempt at each call that it is handed, serves outlets and objects in turn, keeps to the rate, and holds calls back while their outlet is failing. It posts outcomes to the mailbox in the order in which it learned them.

**The time-out rule.** A call is in doubt if an earlier tenure made it, or its entry says so. That is written when an attempt breaks, or an answer is parked, postponed or unusable. Only its end clears it. When a timer is due:

1. If a call that it guards is with the dispatcher, it waits for a **watermark**: the dispatcher reads its sockets, and then posts "all that had come by this time is reported". Before that it reports a doubt for each attempt that is half answered, or was under way while its thread stood still or the clock jumped. One watermark serves all timers due by then.
2. If a call that it guards is in doubt, it is **blocked**: its row by time becomes a row under that call, and the call's end brings it back. A timer that guards all earlier calls is filed under the next number at that moment, and comes back when no lower one is in doubt.
3. Otherwise it fires.

A fenced owner passes no answers on, since its successor doubts every call that it inherits. A new owner repeats those at once, or at their next retry.

## Waking

An activation with items handed over stays in memory, though it may lose its instance and cache. Any other may be evicted once the store has its writes.
The shard keeps the earliest wake-up times in a bounded heap, and knows the time up to which that is complete. Before then it scans its wake rows again.
A **sweep** goes round the same rows by hash, and activates the objects that have items for an outlet with room. It runs after a takeover, and whenever an object was evicted with items unsent. Requests wait for neither, since a load finds the object's own timers.

## Request keys

Each object has two generations of its own, aged by time that some owner has seen pass on its monotonic clock. A generation goes row by row if it is small, and as one range otherwise.
A busy object keeps a Bloom filter, which another worker fills with the inherited keys. A reply that waits will be a key marked as pending.

## Overload and memory

**Admit new work only while its object is within its share, and never refuse work that finishes admitted work.** Bytes in mailboxes, behind gates, handed over or not yet applied are charged to the object, its shard and the node, once for each batch.
No holder may take more than remains free. An object is also over its share while CoDel finds a standing queue in its mailbox. Finishing work waits for room, and is bounded by what was handed over. Each refusal names its reason.

## An author's mistakes

A failed turn is undone and its instance dropped, as before. The worker notes which event it is running, and the loop looks at each tick. Accusations, trials and the bulkhead keep their rules, behind one check for each batch: a suspect runs batches of one.

## Stored data

A new owner that finds the earlier layout converts it before it serves, through the log. Each entry puts some rows in their new place and deletes them from the old, and the last records the layout. A crash or a takeover only resumes that.
A restore writes a backup's rows as they are, so old backups take the same path. Values, schemas, message numbers and calls' keys do not change.

## What else we weighed

None of these was built.

| option | why not |
|---|---|
| Log commands, and run them on each replica | Handlers would have to be deterministic, and the same on every jar. |
| The log as the outbox, with rows made only at a checkpoint | Snapshots, backups and replicas would all have to know of outboxes. The write-back already drops short-lived rows. |
| Retries in the dispatcher's memory, with a cursor that goes round the backlog | It saves two small writes for each failure. But failing items then clog a window, and their attempts and doubt are lost when they leave it. Mending that is what grew the old `call` and `index`. |
| A stored queue for each receiver | A ticket would have to ask whether its account has older messages, which is a read as soon as there is a backlog. |
| Wake rows in order of their time | A new owner would read only the earliest, but a range of hashes could not be cut out of them. |
| One gate for a shard | A read would wait for its neighbours' syncs. |
| Small cells inside the head | It would make a load a point read, but log every cell with each change. |
