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
| How is a node's death noticed? | The owner ends a session after 10 s of silence ([at first by a stored timer](#idle-objects)) | The link's closing: it is quicker, but a new owner has no link to a node that is already dead, and a broken link is no death |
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

**The aim is met on a quiet machine.** A 32-core EPYC ran `./holdfast bench sockets` at c0feb17c, in turn with and without a linger for the sockets' threads. Every echo was right.

| 50,000 messages a second, 10,000 sockets | p50, ms | p99, ms | nodes' cores | core-seconds withheld |
|---|---|---|---|---|
| no linger | 1.54; 1.72; 1.57 | 4.04; 4.64; 3.98 | 6.39; 6.39; 6.42 | 2; 15; 7 |
| **0.5 ms while busy** | 2.03; 2.06; 2.02 | 4.38; 4.35; 4.70 | 5.80; 5.92; 5.84 | 1; 2; 1 |

The linger stays, since it saves 9% of the CPU for half a millisecond that nobody notices. It did not shorten the tail here, which we had expected it to.

**It is missed on 10 cores of a busy machine,** where three runs without the linger had a p99 of 44, 14 and 17 ms. The threads, the generator's included, used 7 cores and spent another 4 to 5 waiting for one.
Those of the sockets were woken once for each message. One run with a linger of 1 ms cut their wake-ups from 44,000 a second to 14,000, and had a p99 of 13.

**The hooks cost a sale at most 0.2% of its CPU.** In profiles of all nodes at 15,000 and at 20,000 holds a second, the packages for sockets and waiting replies had 0.03% of the samples, all in their ticks.
Adding all the own time of the four methods that have a hook gives 0.16% and 0.11%. The sale was not timed with and without them.

### The first runs

Three nodes, the coordinator and a generator of two threads shared 8 cores of a busy machine, with its one disk.
Each run echoed 50,000 messages a second from 10,000 sockets, with none wrong, lost or closed.

| writes | p50, ms | p99, ms | |
|---|---|---|---|
| 10% | 4.0; 3.2; 4.5 | 101; 33; 61 | the third had a profiler attached |
| none | 1.9; 2.2; 2.0 | 27; 13; 25 | the third had ZGC in the generator |
| all | 6.1 | 927 | the owner was killed half way. The longest wait was 994 ms, and the backlog was gone within four seconds |

A turn takes about 2 µs, so the object's thread works a tenth of the time. An entry node uses 1.2 cores, of which its socket threads take 0.5, mostly in system calls.
The owner uses 2.2, of which 0.6 is its dedicated thread spinning for work.

The first guess for the tail was the disk, but it stayed without writes. The second was the generator's collector, which explained one pause in a run.
Then the generator was made to note its own lateness: in most of the intervals with slow echoes, it had itself sent over 3 ms late. It now has six threads, and reports that share.

## Idle objects

The sweep was first a stored timer that fired every 5 s, so 100,000 idle rooms would have cost 20,000 writes a second. The hard case for any cure is a node that dies with the object's only socket and is also its owner: nobody then tells the next owner that the object exists.

| option | why not |
|---|---|
| Only lengthen the timer | In that case the close would come minutes late, and 20 s is promised |
| A stored lease for each pair of node and shard | It would remove the heartbeats' reads too, but needs an index of its own, and so a new format |
| **Watch for silence in memory, and have a new owner look for sessions** | chosen. An idle object keeps a timer of 15 minutes, so it has a wake row. A second after a takeover the owner scans those rows, if the application has sockets at all |

That is 180 times fewer writes. `SocketCostTest` counts none in two idle minutes, and `ForumStoriesTest` has the hard case. Silence is now counted in the shard's ticks, which replaced the rule of two sweeps.

## Behind proxies

`examples/npm-clients/proxies.test.js` runs the chat behind Debian's nginx and HAProxy, with the settings in `deploy/proxies`. Refusals, pings, closes and the owner's death all passed with no change to the node.

## What is left

Each session still costs a read every 2 s, even if nobody speaks. Answering that heartbeat without a turn was rejected: an owner that is cut off would go on answering its own node, whose clients would never be sent away.
Fresh nodes do not rehearse sockets, so their first seconds are slow. A later check found [a gap after a long pause](bugs/an-ended-session-got-a-stream.md), which is fixed.
