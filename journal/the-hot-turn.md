# The hot turn, the heap and the watchers

## The problem

At `baseline`, the buyers' p99 in `onsale` was seconds. The owner's turn thread was 78% busy at 21,000
holds a second, so about 37 µs for a hold and its payment's answer. With so little headroom, any hiccup
left a backlog that took many times as long to clear.

All figures here are single runs of 12 to 22 seconds, most on a 32-core machine that had other work. They
chose between designs; `docs/performance.md` has the runs that count. Profiles are by async-profiler.

## What the profile showed, and what we did

| share of the turn thread | cause | change |
|---|---|---|
| 16% | moving each folded key from the overlay to an LRU cache, long after it had left the processor's | one table, forgotten a generation at a time |
| 17%, later 26% | asking RocksDB for an idempotency key that is nearly always new | a Bloom filter for each busy object (5% now) |
| 20% of all allocation | buffers that doubled their way up to an append's size | sized once |

**Wrong guess: hash maps would do for the generations** (`Forget an object's recent keys a generation at a
time`). The turn got cheaper, but some 170,000 keys now lived for half a second, just long enough for
the collector to trace and move them all. ZGC's young workers took 42% of a core at the owner, and 96%
with all watchers. Packed into two arrays (`VersionTable`), they cost it nothing: 19 to 26%.

**Wrong guess: a filter is only worth having for an object that starts empty.** The first one read at
most 1,024 old keys, within a turn, and otherwise gave up. So a new owner never had one, just when it
needed its headroom: after `kill -9` it took about 22,500 holds a second, needed five seconds to clear
the backlog, and stayed at a p99 of 37 to 71 ms. Now another worker reads the inherited keys. In the same
test the backlog was gone in the second second, and the p99 settled at 10 to 29 ms.

## The collector

`onsale` with all 50,000 watchers, buyers' p99 in milliseconds.

| | first machine, heap of 2 GB, all touched | second machine, half touched, cheaper feeds |
|---|---|---|
| ZGC | spoiled: the host took a fifth of the CPU | 13.7, and 1.8 GB resident |
| Shenandoah, huge pages | 33 | 35, and 2.8 GB resident |
| Shenandoah, generational, huge pages | 105 | |
| G1 with a 5 ms goal, huge pages | 73 | |

ZGC stays, though on one run of each; another ZGC run, under the profiler, gave 54. We had expected huge
pages and compressed pointers to make the turn itself faster under the others. Its CPU was the same to
within the noise (69% against 71%).

What did matter was touching the heap beforehand. In these virtual machines the first touch of a page is
a fault in the host too. A node now touches half its heap at the start, and ZGC is told to stay within that
half if it can, which also keeps a node under 2 GB.

## The watchers

Fifty thousand watchers of a 4,000,000-seat show take about 4 GB a second, and on loopback the sender pays
for the receiver's side of TCP too: about 30 µs a write, three quarters of the feed threads' time. The tick
went from 150 to 190 ms, which is all that a lag of 250 ms allows. A fifth of their time was a bit set of
4,000,000 seats, scanned for 6,000 changes; now those are sorted. Together: from 1.5 cores a node to 1.1.

The feeds' and the store's threads run at a lower priority, and calls are handed to their threads once a
millisecond. Both rest on reasoning; neither was measured by itself.

## A second look: memory, not instructions

After all that, the profile was flat and the turn cost about 30 µs with its answer. So we ran the runtime and
Larkfield alone, on one warm thread with no log or store, where what a turn allocates can be counted exactly. The
machine was busy, so its times are good only for their proportions.

| for a hold and its answer | allocated | time, alone |
|---|---|---|
| before | 25 kB | 10 to 14 µs |
| ad1cdfb | 13 kB | 8 to 9 µs |
| b86baf2 and its neighbours | 11 kB | no clear change |

- **JSON was a third.** Most of it was not parsing. Jackson built a parser, and adapted a method handle, for each
  body of 40 bytes. Each thread now keeps one parser and one generator, and feeds them documents as one long stream
  (`JsonStreams`). The danger is one client's leftovers becoming the next one's request, so a test holds it to a fresh
  parser on 50,000 damaged bodies. A parser of our own would be faster still, and we would rather not own one.
- **An entry is sized and then written once**, and the overlay remembers unfolded writes as those very arrays.
- **The hash took a byte at a time, and had no seed**, though clients choose idempotency keys. Both are mended (`KeyHash`).

In a node the same turn took 25 µs, so more than half was still unexplained. **Wrong guess: it is the worker's naps and
its hops between cores.** Adding both to the lone thread cost only 30%. The node's profile had 16% in one array
comparison: a write looked at the record that it replaced, which had long left the cache. Records are now chained, so a
write looks at nothing (1c46a43), and that comparison fell to 4%.

**Tried and dropped:** fetching all of a turn's hash slots ahead, so that the misses overlap. In three pairs of runs it
gained no more than the noise. **Considered and not built:** one log entry for a batch of turns, which would make an
output wait for later writes, against G2; and one timer for a whole show, which a clock that jumps back would hold up.

## What is left

A hold and its answer are 16 changes and a kilobyte of log. JSON is a quarter of the turn, the overlay and the key filter
a quarter, and nothing else a tenth. It is the turn's one thread that ends the headroom of a show
([performance.md](the-first-engines-figures.md)). The next step would be to read and write JSON on other threads, which costs
more CPU in all and two more hand-offs for each request.

## Commits

The LRU cache is in `baseline`. 0a238f9 replaced it with hash maps, and 93e7cdd those with arrays. 16c3c6b has the first
filter, and 57a0344 the one that a new owner fills. The figures for ad1cdfb are from just before it was rebased.
