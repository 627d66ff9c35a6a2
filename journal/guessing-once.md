# A compiled method guesses wrong only once

**Decision.** Large hosts run with `-XX:PerMethodTrapLimit=1`. The rehearsal is no longer, and the compiler's queue keeps its settings.

## The problem

C2 leaves out a branch that it has not seen taken, and throws the whole method away when it is. We listed a node's 126 such traps in the first 13 s of an overloaded sale, at 60317689.
Most were branches of a node that is behind: a queue that grows, a pool at its limit, a socket that is not writable, a buffer that is full. **So a node loses its fastest code just as it has no time to spare,** and compiles it again on the cores that it lacks.
Each trap is at a site of its own, so [drills](what-undoes-a-rehearsal.md) cannot end them. A large method is compiled anew for one after another.

## Options

A limit of 0 forbids every guess, and had made [a hot turn 30% slower](a-fuller-rehearsal.md#jvm-flags). But the JVM counts traps by their kind, over all that a method inlines.
With a limit of 1, only a method that has guessed wrong stops guessing, and only in that way. The rehearsal's mishaps then settle most large methods before a buyer comes.

Three nodes on 16 cores rehearsed for 10 s and their overtime, and then got 20,000 holds a second for 8 s, over HTTP/2 with 500 watchers. Each row is one run of 60317689, not audited, beside other work on the same machine.

| flags | p99 of the first three seconds, ms | of the sixth to eighth | C2's cores in the second | thrown away in the sale, on each node |
|---|---|---|---|---|
| the JVM's own | 303; 303; 20 | 7 to 10 | 4.1 | 168; 72; 80 |
| **a limit of 1** | 54; 23; 40 | 15 to 35 | under 0.4 | 105; 45; 40 |
| a queue that forgets nothing | 268; 410; 227 | 12 to 19 | 5.9 | 218; 161; 130 |
| both, and C2's thresholds at two fifths | 98; 36; 19 | 9 to 17 | 2.7 | 61; 60; 126 |

The queue's flags were `TieredCompileTaskTimeout=600000`, `Tier4LoadFeedback=1000` and `Tier3DelayOn=1000`.

The later seconds left the flag's price in doubt, so the default sale ran for 20 s on 32 slow cores with no steal. These were not audited either, and the build was between 60317689 and this change.

| | without | with |
|---|---|---|
| calm: the first three seconds' p99, ms | 169; 11; 27, and 12; 22; 10 | 27; 6; 20 |
| calm: the later seconds' | 4 to 10 | 5 to 9 |
| calm: the servers' cores; C2's | 13.2 and 13.0; 0.9 and 0.8 | 12.6; 0.5 |
| a third of every core taken: the seconds' p99 | 500 to 2,100 | 90 to 270 |
| the servers' cores then | 10.9 | 9.7 |

The loops took the same CPU with it. That is one pair of starved runs. Small hosts were not measured, and keep their flags.

## Wrong guesses

- **That C2's backlog is dropped as the rehearsal ends.** It is: with the queue's flags it compiled up to 1,000 more methods while the node was idle. But the sale was no better, as those made traps of their own.
- **That stopping the last act undoes the rehearsal.** The traps of that second are like those of any other.
- **That some one part makes the rehearsal slow.** A node rehearsed 35,840 requests in 122 core-seconds. C2 had 31% of those, the loops 14% and the turns 11%, with nothing large in them. It is slow because its code is cold.
- **That a new owner is slow for its compiler.** Among 33 hosts C2 took 0.3 cores after the first two seconds, while a grant cost 60 to 85 µs for four to six. That was the reading of inherited request keys.

## What stands in the way

With five cores each, nodes rehearse a fifth of the requests that they want, and C2 is still compiling 100 methods a second as they open their ports. A restart would have to take over half a minute to finish that.
