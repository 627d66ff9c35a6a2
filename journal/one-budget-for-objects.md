# One budget for all that objects hold

**The problem.** Each speed-up gave objects a new structure with a bound of its own, and [a few dozen busy objects filled the heap](bugs/busy-objects-filters-filled-the-heap.md).

**The rule.** All that grows with an object is charged to `Limits.nodeCacheBytes`, and an object that is never idle can still give it up.

| what | before | now |
|---|---|---|
| rows, and what was read ahead | fell with the cache, but [not always](bugs/reads-beside-passing-writes-filled-the-heap.md) | always do |
| writes that the store lacks | the log's room bounds them | the same |
| filters | a bound for each object | one for the node, and the least useful go |
| the ring of young timers | 16 MiB for each object | half of the present cache, so it drains within 8 s of a shortage |
| a section's arrays | charged for the largest batch ever, long after they had been freed | a quarter of the present cache |
| lists that a turn fills, and the mailbox's queues | kept their largest size | let go when large |
| known ranges, and the state of reading ahead | not charged | charged |
| a feed's tail, up to 1 MiB | not charged | charged to the instance, which is dropped if it keeps others out |
| decoded cells | charged, but never a reason to drop the instance | the same as a tail |

Caches also shrank too late. One shard's busy objects refuse a newcomer at about the size at which the node is over its budget, so both happened at once. Caches now shrink as soon as such a shard would be crowded.

## Which filters go

| option | |
|---|---|
| They shrink with the caches. | A shortage of 10 ms would cost a hot show a filter that took an hour to fill. |
| Each takes only as much as it leaves, as in `Budget`. | One hot show would get half of what it has today. |
| A filter stops growing when the room is gone. | Whoever came first keeps the room, even if it is now idle. |
| The largest goes. | That is the hot show's, for the sake of many lukewarm ones. |
| **Those go that have lately served the fewest turns for their size.** | Chosen. An idle holder is evicted whole. |

These were weighed by reasoning, and only the last was built. One hot object has as much room for filters as it had.

## What it costs

`simulate engine`, three runs in turn on a busy machine, in µs of the worker for each hold: `hot` took 8.4 to 10.2 before and 8.8 to 13.4 after, and `cold` 50 to 56 before and 49 to 51 after.
The calls' thread, which did not change, was 7 to 19% slower in the same runs of `hot`. So a cost of up to a tenth there is neither shown nor ruled out. The garbage is the same.

## The test

`RetainedHeapTest` makes each structure grow, and compares the charge with what a class histogram shows to be freed by evicting the objects. Those that we printed came to 0.65 to 1.0 of their charge.
It then keeps 24 such objects busy on a small node, which must come down to its budget and load a newcomer.
At first it failed now and then by 900 kB: the histogram counts the filler with which a collector plugs gaps.

It does not see what an author's own fields gain after the constructor. `HeapReserve` is for that.
