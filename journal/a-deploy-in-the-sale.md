# A deploy in the middle of the sale

**Decision.** A node that runs over 1,000 turns a second does not rehearse a new jar. A switch costs a binary feed's watchers no whole view. An object is constructed once after it.

## The problem

`bench sale --provider-protocol http --duration 42s --at 4s:deploy --at 26s:rollback` at 6c57a7c0, on 32 cores of a virtual machine. Every answer was right.

| | limit | run 1 | run 2 | run 3 |
|---|---|---|---|---|
| the deploy; the rollback, s | 30 | 20; 17 | 17; 11 | 17; 13 |
| the worst second's p99, s | 1 | 15.5 | 9.8 | 0.98 |
| attempts that failed and were repeated | 0 | 452,031 | 119,736 | 0 |
| the watchers' lag, s | | 18 | 13 | 8 |
| steal, core-seconds | | 209 | 107 | 48 |

## Where the time went

We profiled four sales with async-profiler and `-Xlog:deoptimization`, on 12 or 20 cores of a machine that other work had filled. Only the one at a quarter of the rate was calm before its deploy.
So trust the counts and the CPU, and not the waits. No change was timed by itself.

| cause | what showed it | since |
|---|---|---|
| The rehearsal | For five seconds the compilers took 3 to 5 cores, where they had taken 1 or 2. Its closing collection then took 3 to 4 cores for three more. Answers fell to a quarter, before any node had switched | A busy node leaves it out |
| Whole views | Read from the code: each watcher got one when the owner switched, and one when its relay did. At a megabyte, that is up to 100 GB | Only joiners and slow readers get any: 20 to 30 a second on each node, before, during and after |
| The constructor | A reload counted as a shortage of heap, so the new instance was dropped after its first turn. Cold, the hot show's two constructors took 300 and 250 ms by the clock | It runs once |
| Compiling | The hot owner threw 100 compiled methods away in three seconds. All nodes' compilers took 20 to 30 core-seconds after a deploy, and 6 to 8 after its rollback | Left |
| The JVM's locks | In the 1.5 s after a switch, about a quarter of the workers' samples by the clock waited for the compilers' queue, or to patch a call | Left |

At a quarter of the rate, with the first two cures, the deploy took 11.7 s and the rollback 4.6. No attempt failed, and the watchers' p99 was 1.45 s.
The worst second's p99 was 1.6 s in the deploy, as four nodes switched at once on 20 cores, and 0.4 s in the rollback.
At the full rate the cures have not been timed. At half of it, on a machine that was behind before the deploy began, attempts still failed.

**Wrong guesses.** That the switch made the hot show drop its caches: only idle objects do. That credits throttled it after a few slow turns: they began a second later.

## Sparing the watchers

[Bug 8](bugs/008-changes-across-stamps.md) had ended the trying of changes across stamps, since a JSON feed's listener sees each step. A binary message leads straight to its end, where the relay compares it with the owner's view.
So there it now tries the changes of a stamp that differs only in its build. The owner's own record has a hole where an instance went within a batch, so the relay keeps the pushes that it used to drop.

A relay's own switch is harder: watchers stand at many versions, all shown by the old code.

| option | verdict |
|---|---|
| The new code encodes the old history | It may mean something else by a change, and the views may still agree at the end. |
| The old code serves until its watchers have caught up | A stop, or the application's `close`, may have damaged it. |
| Both encode each message, which is sent only if they agree | **Chosen** (`Crossing`). The old code is only a witness. It costs two more copies of the view for five seconds. |

We first did that at every reload, which ran code that had just been stopped. `CheckpointsIT` caught it. It is now only for another build.

## What stands in the way

New classes are cold, and so is every compiled method that had inlined the old ones. Many others are thrown away for branches that only a switch takes, and a second switch cost a third as much.
A switch within the start's rehearsal would take those early, but would leave two types at each call into the application, in every sale. We did not build it.
We suspect that the compilers hold those locks for long because they are nice, and lose their cores. That was not tested.

## At the full rate, after the cures

[One run of 3f26d2c5](../docs/performance.md#a-deploy-in-the-sale) met every limit. Its host withheld 8 core-seconds, against 48 to 209 in the three before, so not all of the gain is the cures'.
