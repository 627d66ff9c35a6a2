# One heap, one budget

## The problem

Every queue had a bound, and nobody had added them up. In MiB: 410 of entries kept for a replica that is away, 256 of unfolded
entries, 256 of objects, 128 waiting and 128 being forwarded, 256 in HTTP, 256 of views and 128 in front of the store. That is 1,818 of
a 2,048 MiB heap, and a concurrent collector needs room to work. Only three of them shrank with a smaller heap.

Two were not bounds at all. The windows of calls, timers and messages took 12 MiB for each *shard*, and a dead provider fills one
in every shard that a node owns. And objects were undercounted: a heap histogram of a node with 5,576 small shows had some 4 KB of
runtime objects for each, where we charged 2, and a 64-byte page that a show keeps takes about 170 bytes.

## Options

- **One pool that all draw on** uses memory best. But then a slow watcher can take what a follower's catch-up needs, every
  holder needs a way to give back, and the holders are on five kinds of thread.
- **Refuse by the heap's real occupancy.** Under ZGC that is mostly garbage, and known only after a collection. The simulator could not replay it.
- **Fixed shares of the heap.** Some memory lies idle, but each holder already had its own answer to being full.

We took the last. `HeapBudget` lists the shares, 21 parts in 32, and a test adds up the bounds that come of them.
The first version left out connections and much that is in transit: see [what a stranger can make a node hold](what-a-stranger-can-hold.md).
The share for connections was taken from the entries kept for a replica that is away, which went from 6 parts to 5 (320 MiB of 2 GB).
Running out of those costs only a snapshot.

The windows got a bound for the node. When it is reached, a large window stops growing but keeps its rows, which may be calls under way,
and small ones still grow, so every shard goes on. An equal share for each shard was simpler, but a hot show needs several
MiB of open calls, and would not have had that on a node with many shards.

## What is outside it

RocksDB (320 MiB), socket buffers, and the links' and watchers' queues are not on the heap, and have bounds of their own. Netty's
limit on direct memory is set to the heap's size and 512 MiB more, to cover the last two. An object's
fields are judged by what its constructor read, so one that makes much out of little can still mislead the count.
(It is now also [charged for what it allocated](what-strangers-leave-behind.md).)

## Commits

The separate bounds lasted until ede6cb0. The other two options were never built.
