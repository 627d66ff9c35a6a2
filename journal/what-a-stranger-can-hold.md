# What a stranger can make a node hold: out of memory, and too many open files

Everything that an outsider can make a node hold is charged to a share of the heap or of the limit on files, from the moment
that it exists until it is freed. When a share is used up, the node closes the clients that keep it waiting before it refuses
anybody else. [security.md](../server/README.md) has the table of bounds.

## The problem

[One heap, one budget](one-heap.md) added up the queues, but things were held outside them. These attacks ran against
three nodes with 256 MB each and a limit of 20,000 files, on one busy machine. Beside each, an honest client made a new connection
ten times a second. An idle node has 14 MB of live heap.

| attack | before (7a7a7a1) | after: live heap | the honest client afterwards |
|---|---|---|---|
| half-sent requests of 95 headers | out of heap after 12,239 | 26 MB after 15,000 | 37 of 37 served |
| idle connections that had sent one 15 kB header | out of heap after 14,809 | 21 MB after 17,000 | 32 of 36; the rest were reset |
| 4 connections, each with 1,000 reads of objects that answer 1 MB | all three nodes out of heap | 33 MB | 34 of 34 |
| 4,000 watchers of 4,000 shows of 4,000,000 seats, with two nodes paused | those two out of heap when they woke | 20 MB | 63 of 65, pause included |
| idle connections to the client and peer ports together | "its disk has failed: Too many open files" | 2,848 descriptors | 127 of 127 |

## Connections

A connection cost nothing, and anything under 8 KiB was always allowed, so there was no bound at all. Three things also stayed
with a connection uncounted: Netty's buffer for lines, which grows to the longest header and never shrinks; the read buffer that
half a line keeps; and the arrays of the pipeline's queue. Now the reader is replaced after a long line, read buffers are at most
16 KiB and are charged, and the queue is a linked list. What is left is about 2.6 KB (2,000 connections added 5 MB), and
connections get a share of the heap at 3 KiB each. With TLS 2,000 added up to 13 MB, which we do not charge separately: at that price the
default heap would admit 11,000 clients, too few for a relay of the on-sale. The excess is at most 1/32 of the heap.

**Refusing was not enough.** A bound alone lets 2,730 silent sockets shut everybody out for five minutes. So each thread keeps
its connections in the order of their last answers, and closes the idlest for a newcomer. That costs one move in a linked set
for each flush, and no lock.

A client could also pipeline requests and hang up: its charge ended, while the requests waited ten seconds for a paused owner.
That held 88 MB in a trial, and now holds 23. A watcher that hangs up keeps its place until its memory is freed, for the same reason.

## Replies, objects and threads

A reply's size is known only after its turn. Each object checked for room only when its own count changed, so a thousand objects
that had been admitted together each ran once. Now every worker reads one flag for the node and one for the shard before each
turn. Results of over 4 KiB are also counted on their way to the loop, and workers wait when it is behind. Small results touch no
shared counter. Objects with unfinished events cannot be evicted, so they have a quota too: reads of many ids with two nodes paused held
92 MB, and now hold 30. Timers and calls' answers cannot be refused, so they wait in a `LoadQueue` until their objects fit. We found
that hole by reading, and only `AdmissionTest` shows it: 3,000 holds that expired together in large shows left the old code at 25 MB.

**That was not enough for replies of 7 MB**, which still killed two nodes. By our reading the cause was the pool of workers: a turn that waits
for the collector looks stuck, each stuck thread is replaced by two, and each new thread starts another large reply. We did not
catch it in the act, and tightened the queue of answers to the HTTP threads in the same step. Threads that compute are now limited to one for each
128 MiB of heap. Threads that are parked, or have run for a second, are replaced as before. The attack then left 16 MB.
We first allowed one for each 64 MiB. That survived the replies, but watchers of 7 MB views, which are copied more often on
their way out, killed an owner in one run of two. With 128 MiB, none died in six.

We considered judging by the heap's occupancy, or by what each thread had allocated, and built neither. The first is mostly
garbage under ZGC. The second reads zero for a thread that is stalled on its first array, which is the case that matters.

## Direct memory

We expected 3,000 TLS watchers that never read a 1 MB view to take 3 GB, since each gets its own encrypted copy. The old node
had only 310 MB outside its heap. A small program then showed that Netty's direct memory is limited to the heap's size, so the attack had
presumably run into that limit, which the links share. Encrypted frames now go out one record at a time, and the limit is the heap and 512 MiB more,
because a link's backlog does not shrink with the heap.

## The admin port

Its tasks went on after their clients had hung up. With two nodes paused, 17 s of pipelined questions left 95,000 of them and 167 MB
of live heap. Each route now runs at most 64 at once.

## The rehearsal

Its nodes replaced the authenticator with one that let anybody in, on loopback, with the real handlers and secrets. They and the
stand-in services now demand a random password. Checking who owns the other end of a socket would have covered applications with no
authenticator too, but is not portable, and those applications' real ports are open anyway.

With a limit of 1,024 files, idle connections to those ports still stopped a node: each stand-in service allowed 512 and each
throw-away peer port 64, outside any budget. The services now share a sixth of the process's sockets, and those peer ports allow 8.
We first had the services draw on the throw-away nodes' budget, but at that limit they then closed the rehearsal's own calls.

## A slow authenticator

500 connections that each sent one slow token and closed left a node unusable for over 70 s, because their requests were asked about one
every two seconds, and each left a spinning thread. A request that has waited a second now gets 429 unasked. Each waiting thread may also
leave at most 64 threads behind, and then refuses work until one ends. Stopping the node there would free them, but would
let a stranger, or 64 objects with a bad feed, stop replicas too.

## The processor, and the watchers' places

Both came later: [pipelining connections take turns](bugs/pipelines-starved-other-clients.md), and [the places are shared](bugs/a-stranger-keeps-the-watchers-places.md).
