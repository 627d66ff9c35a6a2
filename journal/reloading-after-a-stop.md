# Reloading the application before its code is stopped

**The rule.** Code that must be stopped pauses at its checkpoint. The node loads the whole application in a new class loader, switches to it, and only then lets the code throw, or interrupts it.
Whoever runs the application's code checks afterwards that its load is still the newest, and otherwise does the work again.

## The problem

A checkpoint throws where no author could foresee it. An authenticator that was refilling a set of revoked tokens [left it empty](bugs/stopped-half-way.md), and the node went on admitting those tokens.
Fix after fix guessed from the bytecode which methods to spare. Each guess missed a case, and each method that was spared [let a stranger end the node](bugs/a-catch-shielded-a-greedy-authenticator.md).
At 2a26d29 three requests still showed it: a revoked token got 401, a greedy refill 500, and the revoked token 200. The last now gets 401.

## The options

| option | verdict |
|---|---|
| Spare fragile methods | It was what we had. No guess sees every lock. |
| Restart the process | Not built. One token would restart node after node. |
| Reload only the authenticator | Not built. It shares static fields with handlers and feeds. |
| Throw at once, fence the node's tenures, and reload | Not built. Nothing can be served between the throw and the new load, and each stop would cost every shard a takeover, with its charges in doubt. |
| Pause, and reload for each stop | Built, and it lost. Its code was not kept. |
| Pause, and let stops share one reload a second | **Chosen.** |

What makes the last one work is that a stop can wait. Thread-safe code survives a pause, so the old load serves until the new one is ready, and the node never lacks an application.
The HTTP thread goes on without the paused call, whose client gets its 500 only after the reload. Up to 1,024 calls wait like that, holding a 16th of the heap at most.
A call that finds no such place keeps its HTTP thread waiting, which therefore starts no more of them.

## Measurements

Three nodes with 256 MB and one HTTP thread each ran a small application. A stranger sent one node a token at a fixed rate for 12 s, while four clients wrote through that node, each pausing 20 ms between writes.
The table counts their successful writes. Every counter that they were told was right, and no node died. Each row's builds ran side by side, once, on a machine that other work had overloaded. So compare only within a row.

| the token | a second | 2a26d29 | shared reloads | a reload for each stop |
|---|---|---|---|---|
| is harmless | 4 | 1,632 | 1,631 | |
| asks for 2 GB | 4 | 1,098 | 1,067 | 905 |
| asks for 2 GB | 100 | 1,132 | 1,095 | **5** |
| asks for 2 GB | 400 | 1,729 | 1,503 | |
| the same, with the machine far busier | 400 | 54 | 26 | 3 |
| asks for 2 GB | 2,000 | 12 | 13 | |
| overflows the stack | 100 | 1,153 | 1,102 | |
| the same, with the machine far busier | 100 | 70 | 7 | 16 |
| hoards | 4 | 5 | 5 | |
| hoards, with four HTTP threads | 4 | 51 | 188 | |
| doubles a buffer, with four HTTP threads | 40 | 67 | **6** | |

- A reload took 20 to 53 ms, and up to 242 ms on the busier machine.
- Metaspace stayed at 36 MB through 395 reloads. After 56 reloads and a collection, two loaders were left: the first, by whose routes the node still matches paths, and the newest.
- A fast enough flood shut the node's own port before, and still does. The last row is the price of the rule: a call that holds much memory now stalls its HTTP thread for up to a second.
- We did not measure what cold code costs a sale at its full rate, nor the reload of a large jar.

## The parts

- **Turns.** A turn takes the newest load as it begins, and drops an instance of any other. If the load is replaced meanwhile, the turn is undone and repeated in its place in the mailbox. That is two checks in `Turn`, and no tenure ends. One that is overtaken twice gets [a further load](bugs/a-long-turn-was-repeated-without-end.md).
- **Feeds.** A relay fetches the view again, and sends it whole. Closing the watchers was simpler, but one request a second would then have kept all of them out.
- **Freeing the old classes.** Jackson's caches, idle instances and thread-locals would each keep a loader. So a reload drops the caches, evicts idle objects, and retires the threads that ran the application.
- **The same code.** All loads read the jars that the first one opened, since an upgrade may have replaced the files.
- **Interrupts.** We first overlooked that an interrupt stops code half way too, in a wait under a lock. It now comes after a reload as well. A late call used to be interrupted after two seconds, but a slow token service would then cause a reload every two seconds. So it has half a minute.
- **Stack overflows** cannot be paused, and the JVM releases monitors before any hook of ours runs. The node reloads afterwards, at most once a minute, which also mends an application's class whose initializer overflowed.

`FragileMethods` is gone, and with it the second kind of throw. Only a class's initializer is still spared: the class may be the JDK's, which no reload replaces.

## What it costs

- The limits on memory now hold under a lock or a `catch` too. A refresh that buffers a quarter of the heap within an authenticator [used to finish](bugs/a-refresh-that-fitted-got-an-error.md), and now fails its request. Until its last doubling it looks just like a buffer that never ends, which used to end the node.
  Its old list is not served in silence, as it was in that bug, because the load that holds the list is gone.
- A call that blocks under a lock keeps other calls out for half a minute, where the interrupt freed them after two seconds.
- `define` runs more than once, and static fields start anew.

## What is left

- A data race in an author's code shows half-made changes, with or without a stop. The pause makes that last up to a second longer. State in the JDK's own static fields, or outside the process, is not reloaded.
- What a stack overflow leaves half changed is used until the next reload, as after any exception in any JVM.
- Threads that an application starts keep its load in memory, unless it is `AutoCloseable` and ends them. With 256 such loads, or a `define` that keeps failing, a stop waits a minute and then restarts the node. No test covers that restart.

## The tests

`ReloaderTest` stops 23 kinds of refill, for memory and for time. `ReloadTest` and `ReloadedFeedTest` cover turns and feeds, and `CheckpointsIT` real nodes.
