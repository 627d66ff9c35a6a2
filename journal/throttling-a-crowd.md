# A crowd waits where it came in

**Decision.** An entry node keeps a window of each overloaded object's requests with the owner. The rest wait there, and are refused at a pace that answers earn.
A request whose client has given up is dropped before its turn.

## The problem

At 2a26d29 a crowded show refused buyers at once, and they came straight back. That made 120,000 retries a second, the HTTP threads went from 1.4 cores to 4.0, and grants nearly halved.
`Crowds` already refused at the entry node ([overload.md](overload.md)), and the body was a constant. A profile of the HTTP threads under overload shows why that was not enough:

| `send` | `recv` | `epoll_wait` | Netty's parser | routing | encoding the answer |
|---|---|---|---|---|---|
| 41% | 12% | 4% | 7% | 4% | 3.5% |

So a refusal cannot be made much cheaper. It can only be made rarer, and a client that is waiting for its answer is not sending another request.

## Options

| | |
|---|---|
| Refuse at once, and trust `Retry-After` | Browsers ignore it, and so does the benchmark. |
| Delay every 429 by a fixed time | A client that goes away when it is refused would wait for nothing. Not built. |
| Tokens, as at 3615063: each answer earns 1.5 passes and 1.5 refusals, and each tick six of both | We kept the earned refusals. But six passes a tick are 600 a second from each node, and in a fleet each of 300 nodes has only 67 to send. It would hold nobody back. |
| **A window** | An answer widens it by a quarter, and a refusal narrows it by one. An owner that says nothing gets ten a second from each node. |

A window also opens without a refusal, once the owner has 16 of an object's requests and the first is 250 ms old, because a swamped owner does not get round to refusing.
That alone never brings a 429, and lateness never narrows the window. From outside, a queue cannot be told from a slow disk or a takeover, and refusing would help neither.

## What it gained

One run each, of three nodes and the load on ten cores of a busy machine. The sale offered 30,000 holds a second to an engine that could take about half. These are seconds 11 to 22.
The two commits also differ in a few changes off this path, and the machine's other load varied.

| | answers a second | other shows' p99, ms |
|---|---|---|
| `Crowds` (465b83f4) | 6,200 (3,300 to 9,900) | 246 to 1,286 |
| `Throttle` (a8c1cfa8) | 12,900 (8,900 to 17,700) | 84 to 391 |

With one core for each of three nodes, and 16,000 holds a second for a minute, 2a26d29 changed owner 13 times and granted nothing for 40 s. 75017f37 kept its owner, and granted 1,300 to 4,000 a second throughout, in one run.
The throttle alone had not been enough: that also took [ticks that pass the loop's queue](threads-of-a-request.md#http-on-the-loop) and more patient followers, which we did not try apart. About 2% of attempts ended with no status.
A later flood had 14,861 of 864,450 end so. All were on connections that had never been answered, and all came after about the 15 s that the client waits. So a starved node seems to take up new connections too slowly. [It did, and that is fixed](bugs/a-flood-kept-newcomers-waiting.md).

The window for a silent owner has only been tested in one process: of 1,000 requests in a second's stall, under 300 reach the owner, and all are then answered in order. It has not met a fleet.

## Clients that have gone

The entry node sends a `Cancel`, the owner notes it in a set that is nearly always empty, and the worker looks there just before the turn. So a request that nobody cancels costs no bookkeeping.

A server sees the same end of stream from a client that has gone and from one that has only closed its half and still reads. 3615063 took both for gone, which could have answered `nc` with 429 on an idle cluster.
We go by the time: whoever closes half does so at once, and whoever gives up has waited. The line is at 250 ms.

The simulator's clients now hang up on every third attempt, so its checks cover the rule that a 429 means "not run".

## What is left

- Replies that wait on purpose will look like a silent owner. The owner will have to acknowledge them, or they will fill their object's window.
- Later entries change [when a crowd is refused](ending-an-overload.md), and [gather it](gathering-requests.md) through a few nodes.
