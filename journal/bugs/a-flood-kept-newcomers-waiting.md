# In a flood, new connections got no answer

**Fixed.**

**Found by** [a benchmark of overload](../throttling-a-crowd.md), in which 2% of attempts had no status after 15 s.

**Cause.** The listener is one socket among its thread's thousands, and has its turn once in each round of those that are ready. It then accepted one connection.
We had expected 16, which is Netty's default. A test of the first fix showed otherwise: with epoll, Netty stops as soon as a read has not filled its buffer, and an accept never does.

**Fix.** In its turn the listener of an HTTP port takes all that wait, up to the number that the node has room to serve or to refuse (`HttpServer.acceptUpTo`).

A node had a thirteenth of a core and 2,000 busy connections, and 1,000 more came. One run each:

| | answered within 15 s |
|---|---|
| before | 14 |
| after | all, the last after 3.9 s |

**Cost.** One burst may accept 4,096 connections before it reads the others. The links' port still takes one at a time.

**Tests.** `AcceptingTest`, and [that script](../../faults/outside/mended/a-flood-keeps-newcomers-waiting.py). The benchmark was not run again.
