# Two checks that could no longer be staged

Both guarded mended bugs, and both had begun to end without a verdict. In neither was the system at fault.

| check | why it could not be staged | its heir |
|---|---|---|
| 720,000 objects with a sleeping timer | It made 600 to 1,500 a second. It pipelined on eight connections, and a connection's changes now run one at a time, each behind a commit | [The same objects, heap and time](../faults/outside/sleeping-timers-fit-the-heap.py), on 256 connections. It made them in 161 s on four shared cores, and watches for ten seconds more |
| an authenticator that spins | Its client waited for each answer, and so sent too few in its 160 s | [It sends 80 without waiting](../faults/outside/a-spinning-authenticator-locks-nobody-out.py), and goes on after a 429 or a restart. 54 got 500 and 26 got 429, and the node then served |

Both causes come from reading, and from the heirs' pace. Each heir passed once. Neither was run on a build that has its bug.
