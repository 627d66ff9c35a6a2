# The object engine: each object keeps its own books

**Decision.** An object's tables, request keys, timers, calls and messages all belong to its *activation*, which one thread runs at a time.
The loop sees three things of an object: events going in, sealed batches coming out, and one time at which to wake it.
The protocol, the API, the simulator and the checkers stay.

## The problem

At 2a26d29 the sale is offered 20,000 holds a second and grants 4,800 to 8,800, on 16 to 19 cores. A bare program with the same sockets and syncs grants all, on under 8.

| cause | evidence |
|---|---|
| Each turn has its own entry, hand-back and place at the gate. | Batching them (3615063) doubled the capacity. |
| Calls, messages and timers belong to the shard, and cross its loop one by one, in tree maps. | They are 45% of the loop's 28 µs for a paid hold. Some 3,500 lines exist only to keep one object's backlog from its neighbours. |
| A cold object makes four or more reads. | A ticket costs 270 µs, and a hold on a cold show 720. |
| Being behind makes work dearer. | A listing goes from 1.3 ms to 5, and an answer from 16 µs to 45. |

**The budget,** for a paid hold without a ticket: 7 µs on the object's thread, 1 µs on the loop beyond I/O, no read of the store, 3 kB of garbage and 600 logged bytes. Tests assert the counts, and benchmarks the times.

## Threads

| thread | what it alone touches |
|---|---|
| the loop | replication, links, routing, gates, the table of activations, the alarms |
| a worker | one activation at a time: its instance, tables, outboxes and schedule |
| the calls' thread | a destination's connections and its `Dispatcher` |

They exchange immutable lists. The engine asks only that an activation's task is run, never inline, and may block. Whether the server runs it on a pool, or on the loop's own thread
between bursts with a standby ready to take the loop over, is the server's choice, so both can be measured on one engine. [The pool won](threads-of-a-request.md).

## Rows

A key is a kind, a *label* (the object's 64-bit hash, type and id), a table, and a key within the table. A range of hashes is then one range of keys in each kind, which splits need.
Kinds 1 to 7 are those of the earlier layout, and exist only until they are migrated.

| kind | rows of an object | read by |
|---|---|---|
| 0 shard | none: the shard's origin, generation of request keys and crash marks, which hold for all its objects, and which a split copies | a new owner |
| 8 state | its life and catalog of names, schemas, cells, floors, a mark for each sender, and maps | a load, and turns |
| 9 work | outboxes, the schedule, doubts and parked events | turns, and only if the wake row says that the table has rows |
| 10 wake | one, while it has work: the size and floor of each of its work tables | a load, and the shard when it wakes objects |
| 11 directory | one, empty, while it has any state or timer. Here the type comes before the hash, or listing ten shows would read every account | listings |
| 12 attention | a notice for each parked event | operators |
| 13 to 15 request keys | one kind for each generation, in turn | keyed requests |
| 16 restrictions | one, while it is suspect or stopped | a new owner |

An entry is a list of **sections**, each with one label and keys that leave it out. No section depends on another object's.

**A load is one scan** of the life, schemas and cells, which goes on for a few marks and entries. [The layout](the-layout-and-its-migration.md) says what became of the first draft's head.

- **E1.** Every turn that changes an object's queues writes its wake row, so the counts and floors in it are exact. A batch logs only the last.
- **E2.** There are no hints. [They were dropped](durable-queues.md) once E1 proved cheap.
- **E3.** What a turn changes in an activation's fields is undone with it. Otherwise a turn that set the first timer and then threw would leave "the wake row is written" behind, and the next timer would sleep for ever.

## Tables

`Tables` is an object's recent writes and reads, packed in arrays, over the store. [An object's tables](an-objects-tables.md) has the measurements.

- A turn's writes lie apart until it commits. A row stays in memory until the store has applied it, and then while there is room.
- An object knows the ranges of keys in which it has **everything** in memory: what its scans have covered, or all if it is new. A miss there reads nothing. Dropping a row shrinks them.
- A map with many removals stores a **floor**, below which it is empty, so a queue does not step over its tombstones after a load.
- A table that keeps missing in the store gets a Bloom filter, which another worker's scan fills.
- A table is sorted, unless it is written all over and never scanned. Then it is hashed.

## Turns and batches

A worker takes all that is in the mailbox, and runs turns until none is left, half a millisecond has passed, or the batch is 256 kB. It then **seals** the batch:
one section, and one list each of replies, calls, messages and pushes. A turn that would take a section past an entry's limit seals the turns before it first. A lone request is a batch of one, and waits for nobody.

A worker cannot know that its next turn will block. So it commits each turn to the open batch under an uncontended lock, and the loop seals a batch that stays open.

- **E4.** Only a commit puts rows into the batch, and decides which earlier ones they replace. A seal reads nothing else, and every seal joins one queue under the lock. Otherwise a turn that is later undone could take a confirmed write out of the log.
- **E5.** An activation is evicted or replaced only when its gate is empty and the store has its writes. If one is given up with calls handed over, all its calls so far are in doubt.

The order is: outcomes of calls and messages, due timers, then requests and incoming messages. While the third waits the first two get half of the time, and more once they are 250 ms old, or overload would admit holds faster than it finished them. (As built, outcomes first [stand back for 200 ms](batches-as-the-unit.md).)
A request never passes a timer that was 900 ms late when it came (A3), unless that is blocked, parked or backing off.

## The gate

Each activation has a queue of batches. One waits until the object's last write is durable (G2), and for a new round if any of its turns wrote nothing and has an output (G3).
G2's "and for no later write" now means no write of a later batch. All the sections that reach the loop in one burst share an entry, as far as they fit. One that nobody awaits still lingers.

The shard queues each batch by the position or the round that it has just been given. Those only rise, so an acknowledgment costs what it releases, however many objects wait.
A release is one hand-off for each list. A fence fails every batch, and discards the activations (G4).

## One mechanism for calls, messages and timers

There are two structures, both made of the object's own rows. Since an activation reads them through its tables, it never sees a stale row, which is how [3615063 lost a message](the-work-on-batches.md).
Keeping them needs no instance, no check of the jar and no leave from quarantine, so a suspended or broken object's calls still go out. A turn that blocks does delay its own object's retries, until it is given up.

An object has a **lane** for its timers, one for its messages and one for each kind of call. A lane is a few tables, each with an exact count and a floor in the wake row. So an empty table is never read.

**An outbox** is a lane's queue by number. A number is the tenure's ordinal and a count that the shard's objects share. A call's idempotency key is that count and a random series, drawn for each tenure and stored with the call.
The turn that adds an item also hands it over with its batch, if the lane's *outlet* has room and, for a message, nothing older waits. Otherwise a cursor reads it later. The activation keeps what it has handed over, so an outcome reads nothing.
An item that fails is moved to a table of those that are *set aside*, so a stuck item holds back no cursor.

**The schedule** has a lane's named entries in order of their time. An entry is a row by name and a row in the table of its state: *waiting*, *blocked* or *parked*.
An author's timer is an entry. **So is every retry:** an item that fails leaves memory, and the schedule brings it back. Back-off and parking therefore outlive their owner.

| | an entry stands for | when it is due |
|---|---|---|
| timer | itself | its handler runs, unless it is blocked |
| call | one failed call, with its attempts and last outcome, and its answer if that is parked | it is handed over again |
| message | one receiver, whose open messages are set aside under it | its oldest are sent again |

- **E6.** Handing over a retry writes nothing, and a call needs no round, since any owner would send it. The activation notes it as *taken*, and reading skips those.
- **E7.** If a retry is further off than the longest back-off, a clock has been set back, and all the lane's retries are due now. So they are with each new owner, whose jar may be another.

New calls have a share of an outlet's room, and so has the backlog, in which unsent calls and retries take turns. A call that blocks a timer goes ahead. A cancelled timer does not look for the next: the object wakes early, and looks then. An operator's retry of parked events is a record in the shard's head, so the next owner carries it on.

**Messages.** Each attempt names its predecessor: the one before it in its receiver's *flight*. A message that fails, or finds that flight full, is set aside, and so are later ones until the receiver has caught up.
The receiver's side is as before: a mark for each sender. [Their own entry](messages-in-their-senders-queue.md) has the rest.

- **E8.** A flight begins with its receiver's oldest open message, and skips none. So a ready message first looks for the receiver's entry, and one that was set aside waits until the cursor has passed its number. Otherwise a new message would pass an old one, which would then be dropped as a repeat.

A backup's hold stops all sending and receipts at the shard, after the gate. An attempt's clock starts when it is sent.

**Calls.** The `Dispatcher` makes one attempt at each call that it is handed, serves outlets and objects in turn, and keeps to the rate. It posts outcomes to the mailbox in the order in which it learned them.

**The time-out rule (A2).** A call is in doubt if it was made before this run began to own its object, or has a row in the table of doubts. That is written when an attempt breaks, or an answer is parked, postponed or unusable. Only the call's end deletes it. When a timer is due:

1. If its object has calls handed over, the timer waits for a **watermark** from each dispatcher concerned. That is a question and not a time, since clocks jump, and it serves only the timers that were due when it was asked.
   The dispatcher reads its sockets, reports a doubt for each attempt that is half answered or lived through a stall, and then answers in the same queue as the outcomes.
2. If a call that it guards is in doubt, it is **blocked**: its row by time becomes a row under that call. A timer that guards all calls made by some time is filed under that time, which is fixed when it is set. A call's end writes one note, which brings timers back a page at a time.
3. Otherwise it fires.

A fenced owner still passes on the answers that it could not save. Safety no longer needs that, but without it a planned handover would leave seats held whenever repeats fail.

## Waking

**The shard wakes an object when a lane's time has come and its outlet has room.** It has one *agenda* for each outlet, which is therefore also the line for that outlet's room. Timers have an outlet that is never full.

An activation with items handed over stays in memory, though it may lose its instance and cache. Activations' alarms are always in the agenda. Of all other objects it keeps the earliest, and a horizon up to which that is complete. Before then the shard scans its wake rows again.

- **E9.** An eviction offers its times to the agendas. Whatever an agenda drops lowers its horizon, also during a scan.
- **E10.** An object that is refused room, and holds none, takes a place at the end of the line. One that holds some tries again at its next outcome.
- **E11.** The last sixteenth of an outlet's room is for objects that have come through the line, or newcomers could starve them.

Requests wait for no scan, since a load finds the object's own timers.

## Request keys

Generations belong to the shard, and age by time that some owner has seen pass on its monotonic clock. Each has a kind of row to itself, so one range deletion ends it.
A reply that waits will be a pending key outside the generations, whose hour starts with the final reply.

## Overload and memory

**Admit new work only while its object is within its share, and never refuse work that finishes admitted work.** Requests and incoming messages are new work. Each refusal names its reason.

- Bytes in mailboxes, behind gates or not yet applied are charged to the object, its shard and the node, once for each batch. No holder may take more than remains free. Finishing work waits only for these, which drain by themselves.
- Each outlet has a fixed allowance for what is handed over, which counts the pinned activation too.
- An object is over its share while CoDel finds a standing queue in its mailbox. A queue that is draining does not count, and a new owner has ten seconds.
- A long backlog on disk refuses the writes of the objects that made it, by the counts in the wake rows.

## An author's mistakes

A failed turn is undone and its instance dropped, as before. The worker notes which event it is running, and the loop looks at each tick. Accusations, trials and the bulkhead keep their rules, behind one check for each batch: a suspect runs batches of one.

## Stored data

A new owner that finds the earlier layout converts it before it serves, through the log. Each entry puts some rows in their new place, and deletes them from the old. A crash or a takeover only resumes that.
A restore writes a backup's rows as they are, so old backups take the same path. Values, schemas, message numbers and calls' keys do not change. The shard is shut meanwhile, and up to two hours of request keys are rewritten, at [about 40 MB a second](the-layout-and-its-migration.md).

- **E12.** A stored guard finds its call by tenure, series and number, whichever outlet its text names. A parked answer becomes an open call in doubt. Otherwise the guard would find nothing, and an approved hold would expire.

## What the first draft got wrong

An attack on paper, before any code, made thirty findings, and E2 to E12 are their mends. Eleven would have lost or repeated data, or expired an approved hold. These were wrong guesses and not omissions:

| the draft | why not |
|---|---|
| Request keys age by an entry in the schedule. | Two jumps of the clock would drop young keys. And every object with a key would have a wake row: 21 million at 3,000 new objects a second. |
| A watermark is a time. | After a clock had jumped ahead and come back, every timer would count as covered. |
| Calls that are handed over are charged like any bytes. | Their outcomes would wait for room that only they can free. |
| No answers are passed to the next owner. | It is safe, but leaves seats held after a handover. |
| A hold logs 300 bytes. | Counted field by field it is about 580. The answer comes in a later batch, so nothing cancels. |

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
