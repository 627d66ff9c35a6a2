# Memory outside the heap

**Decision.** `holdfast node` and `holdfast cluster` keep glibc to eight arenas (`MALLOC_ARENA_MAX`), unless that is set already.

## The problem

In [a sale of ten minutes](faults-at-the-full-rate.md#the-collapse-is-older-and-needs-a-slow-host), each node's anonymous memory grew from 0.6 GB to 1.2, and had not stopped.
We suspected the request keys' filters, but they are in the heap, which ZGC maps as shared memory, and have a bound of 176 MB an object. RocksDB's indexes and filters are inside its cache.

`jcmd System.native_heap_info` and the JVM's own tracking showed that all of the growth was in `malloc`'s arenas, of which a node on 32 cores has 256.
What was in use rose to about 265 MB in two minutes, and had then all but stopped. That fits the JVM's 75 MB, the store's cache of 128 MB and a memtable. The store's bound is 320 MB.
The rest was free and not given back. Any of a node's threads may read a block into the cache, and we infer that its arena keeps the room once the block is evicted.

## Options

One node of three, in a sale of 12,000 holds a second with the usual other shows. One run each, in MB:

| | at the start | after 140 s | of that, free in arenas | |
|---|---|---|---|---|
| before | 294 | 639 | 273 | |
| a trim every 10 s (`TrimNativeHeapInterval`) | 309 | 548 | 183 | Each took 7 to 111 ms, holding one arena's lock after another |
| **eight arenas** | 226 | 479 | 102 | |

All three runs had too few cores, so their waits say little. The last one's were the lowest.
**We have not seen the memory level off.** The runs ended about when the cache had filled, and the ten minutes were not run again.

A node that is restarted by the `command` in `cluster.json` has its caller's environment, and so usually glibc's default. So has one that is started with plain `java`.
By our reading glibc fixes its limit once it has eight arenas, which a JVM has before `main`, so the process cannot set it.
Every node therefore trims whenever its anonymous memory has grown by 64 MB (`NativeHeap.keepTrim`, `NativeHeapTest`). That is rare once it has levelled off, unlike a trim every 10 s.

## A sale of 100 minutes

Three nodes and the load shared two cores, at 400 holds a second (a52e3ee6). Every seven minutes one of two nodes was killed or paused for 15 s, and a killed one was restarted by its `command`. The third never was. Its mean anonymous memory, in MB:

| minutes | 0 to 20 | to 40 | to 60 | to 80 | to 100 |
|---|---|---|---|---|---|
| | 297 | 415 | 443 | 450 | 465 |

So it nearly levelled off, but not quite. No node passed 508 MB, and the third's threads and descriptors did not grow. Other work starved the sale for a few minutes.

A probe made a keyed hold every 30 s, and repeated them all every three minutes. Each got its first answer, up to an age of 98 minutes, and so across the start of a generation.
No generation is deleted before 130 minutes. So we also ran a build whose keys live for 5 minutes, with a kill, a pause and cuts. Its keys were found forgotten at ages of 323 to 680 s, and none sooner.
By reading, an object drops an expired generation's filter when it first uses a newer generation. At this rate the filters are too small to show in the heap.

The long sale had no wrong answer, but left 32,027 requests unanswered. We did not check that the starvation explains them all.
The audit of the short one blamed 39 expiries after a timely 200, and 7 with no charge. All were granted just as one of two cuts began, which took the whole network away for 20 s, twice a hold's time. That fits the contract's exception for an answer that the network withholds, but no packets were recorded.
