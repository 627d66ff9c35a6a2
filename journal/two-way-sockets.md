# Two-way sockets: one session for each node and object

**Decision.** A socket stays on its entry node. That node's sockets to one object share a session, with numbered inputs in one direction and a numbered stream in the other.
A turn that writes stores its input's number and what it sends. A turn that writes nothing stores nothing. [The architecture](../docs/architecture.md#replies-that-wait-and-sockets) has the rules.

## The problem

A client's frame vanished without an error, and nothing like presence or a shared document could be written. Sockets had to outlive a takeover, with writes once and in order,
while a cursor's move cost no disk write. The aim was 50,000 messages a second from 10,000 sockets on one object, at a p99 within 10 ms.

## What a takeover does to output

This was the hard question. An owner can save a turn and die before its gate opens. The input is then rightly skipped by the next owner, and what the turn sent is gone,
while the socket is still open. A `y-websocket` editor would miss that update for good, and nothing would tell it.

| option | why not |
|---|---|
| Close every socket at a takeover, as Durable Objects do | Simple and right, but 10,000 clients then reconnect and fetch their state at the worst moment |
| Tell the object that output may have been lost | Every author must then write a resynchronization, which runs only in failures |
| Store all output until it is acknowledged | A cursor's move would cost a write |
| Store the output of quiet turns once a later turn writes | It closes the last gap, but in a mixed load the cursors reach the disk after all, and it is a rule with an exception |
| **Store the output of turns that write** | chosen. One sentence says what an author gets, and one who needs an answer to arrive makes its turn write |

Whether a turn writes is known only at its end, and it may be a timer's or a request's. So a turn can enlist one `Participant`, which costs other turns two null checks.

## Other choices

| question | chosen | rejected, and why |
|---|---|---|
| What is numbered? | A session's inputs | Each socket's: 10,000 marks where three will do, and no batch could have one receipt |
| How do inputs travel? | In batches, as requests through the forwarder, which finds owners, takes detours and resends. An older owner answers 503 | A protocol of their own, which would repeat all that |
| How does output travel? | In frames of its own, sent only to nodes that have asked | As answers to a request that the owner holds: see [replies that wait](replies-that-wait.md) |
| An input is refused | Go-back-N: only the next input runs, and the entry node sends the rest again | A buffer for reordering on the owner, which is short of room just then |
| How is a close run once? | It is a timer that is due at once, and so is retried and parked like one | An event of its own, with all that again |
| How is a node's death noticed? | A stored timer sweeps every 5 s, and ends a session that two sweeps find silent | The link's closing: it is quicker, but a new owner has no link to a node that is already dead, and a broken link is no death |
| Where does a socket open? | In an ordinary route's handler, which returns the socket as its reply. Headers, the authenticator and refusals came free | A third callback beside those for messages and closes |

Three faults were found on paper, before any test ran:

- The input's number was first advanced as its turn began. A turn that is undone for a reload, and is then refused, would have been skipped. It now advances at the commit.
- A refused receipt would have left an overloaded object with repeats alone, which use up its room for ever. So a refusal still says how far the object has come, and the loop drops known repeats.
- A handshake that writes and then refuses had no stored session, so it could have run twice. Any turn that writes now stores its session.

## What the checks found

Nothing in the runtime: 100 simulated seeds passed at the first attempt, and so did `check --applications forums --tls`, with 29 faults, 537 sockets and 336,566 messages.
So the judge was tried on four bugs put in by hand, with 12 seeds each. A sweep stops at five failures.

| bug | seeds that failed |
|---|---|
| the input's number is not stored | 5 |
| a new stream leaves out what was missed | 5 |
| a gap between frames is ignored | 4 |
| a reply's deadline is not written down | none, so `ForumStoriesTest` now sets a clock back, and fails with that bug |

Two failures were the tests' own. The test kit posted each message from a new source, and the simulated loop reordered them. And the check's record turns line feeds into spaces.

## Speed

**The rate is met, and the p99 is not shown.** Three nodes, the coordinator and a generator of two threads shared 8 cores of a busy machine, with its one disk.
These are all the runs of `bench sockets`. Each echoed 50,000 messages a second from 10,000 sockets, with none wrong, lost or closed.

| writes | p50, ms | p99, ms | |
|---|---|---|---|
| 10% | 4.0; 3.2; 4.5 | 101; 33; 61 | the third had a profiler attached |
| none | 1.9; 2.2; 2.0 | 27; 13; 25 | the third had ZGC in the generator |
| all | 6.1 | 927 | the owner was killed half way. The longest wait was 994 ms, and the backlog was gone within four seconds |

A turn takes about 2 µs, so the object's thread works a tenth of the time. An entry node uses 1.2 cores, of which its socket threads take 0.5, mostly in system calls.
The owner uses 2.2, of which 0.6 is its dedicated thread spinning for work.

The first guess for the tail was the disk, but it stayed without writes. The second was the generator's collector, which explained one pause in a run.
Then the generator was made to note its own lateness: in most of the intervals with slow echoes, it had itself sent over 3 ms late. It now has six threads, and reports that share.
It has not been run so, nor on a quiet machine. What the hooks cost `bench sale` was not timed either.

## What is left

An object with sockets writes once every 5 s for its sweep, and each of its sessions costs a read every 2 s, even if nobody speaks. That is nothing for a busy room, but 100,000 idle ones
would cost 20,000 writes a second. One lease for each pair of node and shard would remove it. Fresh nodes do not rehearse sockets, so their first seconds are slow.
