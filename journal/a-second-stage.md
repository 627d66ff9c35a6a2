# A second stage for a busy object

**Decision.** While an object is behind, the loop routes its requests, and makes their keys' rows and digests. The rows that only the log gets are encoded as their batch is sealed, in one loop.
**Encoding whole sections on the loop was built and lost:** it cost the loop three times what it saved the worker. It is at cb638d82, with its tests and a plant. The gate and the format are unchanged.

## The problem

At 40,000 paid holds a second [the show's thread is the limit](where-the-time-goes-on-one-machine.md), and its profile is flat. A prototype with a second thread had halved it, but was unsafe: it shared the author's arrays, and opened gates early.

## What can leave the turn

| work | share of the thread | can it leave? |
|---|---|---|
| routing, the key's row and its SHA-256 | 5% | Yes. It needs only the request. |
| the rows of timers, calls and messages, and the section's bytes | 7 to 9% | Yes. They are made of bytes that nobody changes, and their size is known without encoding them. |
| reading the JSON of requests and answers | 4% | No. It runs the author's constructors, which may block. |
| writing the JSON of replies and calls, and encoding stored values | 9% | No. The author may change an array once it is stored, a failure must undo the turn, and a later turn reads the bytes. |
| the tables | 17% | No. The next turn reads them. |

## The design

A turn logs a small object that can write its rows later, and says how many bytes those take (`LoggedRows`). So a turn that is too large still fails as a turn, and undoing it is still forgetting a list.

In cb638d82 a seal only handed over its lists, and the loop encoded them as it collected the batch. The loop gets each batch anyway, so that needed no further thread, wake-up or order at the gate.

**An object is behind** if a batch has sixteen turns, and one of them waited for half a millisecond. So a lone request is never helped, and nor is an object that only waited for a worker: a node has many workers and one loop.

## What each part gained

This is the worker's CPU for a paid hold in `simulate engine tickets` at twenty holds a step, with the worker on a thread of its own. Six JVMs took turns on one core, every thousand holds, and each figure is the median of 80 such ratios.
Two JVMs with the same code have differed by 7% in this meter, so **only the first and the last row are clearly apart.**

| | against 6c57a7c0 | bytes allocated |
|---|---|---|
| 6c57a7c0 | 15.9 µs | 9,770 |
| logged rows encoded at the seal, rings indexed when searched, and a few shorter steps | 5% less | 9,100 |
| and [fewer misses](fetching-ahead.md#misses-that-were-removed-instead) | 9% less | 8,800 |
| and the loop encodes | 11% less | 7,490 |
| and the loop routes and digests | 14% less | 7,160 |

A profile of an overloaded sale shows the price. Encoding was 22% of the owner's loop, or a sixth of what the show's thread took, because the loop had to fetch each small object from the worker's core.
Routing and digests were 3% of the loop, which has just decoded the request. The loop is the next thread to fill, and every other show waits for it, so only those stayed.
A third thread would spare the loop, and could gain the same 2 to 7%. We did not put it in front of the gate for that.

## Also tried

Each is one run of a meter like that one, on one thread.

| | |
|---|---|
| the Parallel collector, which has no barriers on loads | 16% less, but [its pauses rule it out](huge-pages.md) |
| compact headers; no unrolling of loops; short copies inlined | 3% less each, which is within the noise. Compact headers were 4% worse in another run |
| AVX2 in place of AVX-512 | no gain |
| requests and answers strictly in turn, as when a show is behind | no dearer than twenty of each, so the mailbox keeps its order |

On a crowded machine the show's thread waited 32% of the time for its core, and 10% with a nice value of -10. The loop's wait then rose from 46% to 51%. That needs a privilege, so it was not built.
