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
Also unmeasured are the show's CPU (its thread spins, so the kernel's figure says nothing), the code before views under the same crowd, and a fleet.
