# Two checks that could no longer be staged

Both guarded mended bugs, and both had begun to end without a verdict. In neither was the system at fault.

| check | why it could not be staged | its heir |
|---|---|---|
| 720,000 objects with a sleeping timer | It made 600 to 1,500 a second. It pipelined on eight connections, and a connection's changes now run one at a time, each behind a commit | [The same objects, heap and time](../faults/outside/sleeping-timers-fit-the-heap.py), on 256 connections. It made them in 161 s on four shared cores, and watches for ten seconds more |
| an authenticator that spins | Its client waited for each answer, and so sent too few in its 160 s | [It sends 80 without waiting](../faults/outside/a-spinning-authenticator-locks-nobody-out.py), and goes on after a 429 or a restart. 54 got 500 and 26 got 429, and the node then served |

Both causes come from reading, and from the heirs' pace. Each heir passed once. Neither was then run on a build that has its bug.

## A check by another engineer

Each heir was read beside its original, and run once on c623e1b5 and once on a build with its bug planted.

| heir | c623e1b5 | with its bug | verdict |
|---|---|---|---|
| sleeping timers | passes: 720,000 in 155 s | With 24,576 alarms for each queue, both nodes' heaps all but ran out, and it fails | As strict. It has the same objects, ids, heap and time, and its match for the log's line is wider |
| the authenticator | passes: 54 got 500, and 26 got 429 | With no stop, and refusals in place of the restart, **it passes** | Not as strict. The original went on until the first 429, or demanded over 64 calls. The heir counted requests, and the side door let only 54 begin. Its one good token was also a regular's, which that door never sees |

The second now goes on with calls that nothing can stop, until 70 have begun or the node has ended, and also probes with new tokens.
It fails on the planted build. On c623e1b5 the node ended after 65 calls, and served once it was started again.
