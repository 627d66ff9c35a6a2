# Reads from a view

Most of a real on-sale's requests only look. Each was a turn on the show's one thread, and a cache in front would have been stale.

## The decision

A node with a crowd keeps a copy of a view. It sends the owner one probe at a time, which is an ordinary read turn and returns the changes since the last.
The reads that had come when the probe began are answered at exactly its version (V1). Everything unusual runs as a turn (V2).

| option | why not |
|---|---|
| Answer from the watchers' `Mirror`, as first planned | It follows pushes, and a push can end in the middle of a turn: between a debit and its credit, or after the last change of a turn that withdrew the view. A watcher may see that, and a read may not. Its lock is also held by threads of low priority while they encode. |
| A read lease | Safety would rest on a clock. |
| A second instance of the object on each node | Handlers read instance fields, which would be rebuilt for each snapshot. |
| Answer between two jars | The node's reader may not say what the owner's handler would. So during an upgrade the crowd takes turns again. |

Pulling needs no subscription, lease or tree, and a turn emits nothing more: it adds its change to a list. The price is that the owner sends each change to every node that has a crowd. None of the other options was built.

**Larkfield's seat map could not answer the counts,** since it is packed four seats to a byte and does not say how many there are. Another type of view would have cut watchers off during a rolling upgrade,
and a second feed would have had each turn publish twice. Hence `Context.view`, a second view of the same changes.

**What is a crowd.** A rate would count one client that reads in a loop, which shares no probe and would only get slower. The first rule counted any read that overlapped another.
By arithmetic, the ordinary sale's 300 such reads a second on each node would have met it, and its reads of taken seats would then have paid two round trips. So a read counts only if it finds four others in hand.

**A reader could change its view,** and later reads then showed that. At first the view was encoded before and after a run: always up to 4 KiB, and beyond that only now and then. So a reader that seldom changed a large view went unnoticed.
Now only `apply` has the view itself, and each read gets a `Loan`. Its lists and maps are thin wrappers that refuse changes, and an array is copied when it is first reached. A view that nobody can change is lent as itself.

| option | why not |
|---|---|
| Compare after every run | Larkfield's view is a megabyte, and a change that a later read of the same run undoes would still have been seen. |
| Refuse view types that can be changed | The type does not say: `apply` may return a `HashMap`. And each of 40,000 changes a second would copy a path through a tree, on every node. |
| A store of the runtime's own for views, with a read-only face | A second kind of feed, and a larger API. |

The price is that a large array which lies directly in the view is copied for every read, as is a collection that a record's constructor copies. So Larkfield's seats are now in pages of 256 bytes.

## The checks

A third of the simulator's seeds have onlookers. The plant `reused-probe` was caught at seed 58, by outsiders' records alone, and `early-view` at seed 94.
`holdfast check` caught `reused-probe` 316 times under 14 delays, and not at all under 4 kills: on a quick link, a probe is back before anybody can see a later write and ask again.

## Figures

`bench sale --watchers 0 --duration 14s`, five nodes and the generator on 32 cores. These are single runs whose audits were cut short, and other jobs shared the machine, at least at first.
Each cell is the range of the p99s of single seconds, in milliseconds.

| `--crowd` | buyers, seconds 1 to 4 | buyers, later | reads, seconds 1 to 4 | reads, later |
|---|---|---|---|---|
| 0 | 3.5 to 8.1 | 3.5 to 8.8 | | |
| 100,000 | 42 to 186 | 9.7 to 33 | 58 to 573 | 12 to 41 |
| 200,000 | 49 to 87 | 15 to 66 | 487 to 856 | 21 to 311 |

Both rates were kept up, but the goals were missed: 15 ms for the reads, and twice the calm figure for the buyers. At 100,000 the loops and HTTP threads waited for a core a fifth of the time.

Two changes followed, and **neither has been timed**. The rehearsal had never had a crowd, which may explain the first seconds, so now it has one.
The generator took 4.1 cores for 100,000 reads, and was woken for each answer at the nodes' expense, so its crowd now dozes.

## Where a crowd's time goes

These runs had 20 cores beside 12 that were full, and the host withheld up to 2.5 cores. So trust the shares of a profile, and not the waits.
At full size the servers took 11 of those cores, the generator the rest, and both sale and crowd fell seconds behind. So we took three nodes, with about the same load on each: 9,000 holds and 54,000 reads a second, and data in memory.

| threads, at 522a9232 | cores | waiting for a core | of which, in the run before |
|---|---|---|---|
| HTTP | 3.2 | 1.0 | `send` 37%, naps and `epoll_wait` 17%, `recv` 7%, Netty's parser 8%, routing 3%, encoding 3% |
| loops | 1.4 | 0.4 | taking and delivering reads about 8% |
| readers | 0.3 | 0.1 | the loan about a tenth |
| the generator | 4.3 | | |

A read thus costs about 55 µs of such a core, of which the view is a tenth, and the kernel over half. Its median was 1.7 times a buyer's, since it waits for the probe under way and then for its own, and its p99 about 1.4 times.
In the calmest second the buyers' p99 was 11 and the reads' 15.5, while the generator's own lag was 1.8. Over the whole run they were 67 and 115. f19c17e4 kept up with this crowd too, for 8 s, with p99s of 17 to 72 and 19 to 121 from its third second. Such noise hides any difference.

**Taken seats still reached the show.** The view did not say whose they were, so each was a turn with two reads of the store. With a sixth of the seats taken that was 21% of the show's work, and it grows until the show is sold out.
Every holder would not fit in a view, and the show would have to read them all. But a hold is named after its version, so a node can note the holders of the changes that it folds (`NewHolders`).
That takes up to four bytes a seat on each node with a crowd. The profile then had no read of a seat on the show's thread, and probes and their changes were 1% of its work. Seats that were taken before a node fetched its view, as after a takeover, are still turns.

**Wrong guesses.**

- That connections swing between the loop and the HTTP threads. The loops were full once, and stayed so.
- That their move to the loop makes the first second slow. With the move switched off its p99 was 121, and with it 130. That second takes three more cores than later ones, which we take for the compiler's.
- That a shorter linger would help. Switched on for four seconds in twelve, it made no difference that we could see.

**What stands in the way** of 15 ms is the first second, and a `send` and a `recv` for each read on cores that the generator shares. A second probe under way would save a quarter of a round trip, or about 1 ms, for twice the probes. It was not built.

## Plain holds at 100,000 a second

On the same cores one show kept up, but its thread was 80 to 100% busy, at 7.2 to 12.5 µs a hold. So each slow second left a backlog for the next few. Of two runs, one had p99s of 13 to 64 in its last five seconds, and the other 481 over its four.
That thread's profile is flat: finding the request's key 10%, `RowRing.add` 9%, the body 6%, looking for an earlier timer 6%, and the key's digest 5%. A p99 of 16 needs about 6.5 µs. 10,000 shows kept up on 11 cores, with p99s of 95 to 142 beside a disk that others were using.
