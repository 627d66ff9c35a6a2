# A long listing is made from a snapshot, after its turn

**The decision.** A GET's handler may take `OrderedMap.snapshot()` and return `Reply.later(body)`. The body is read, decoded and rendered on another thread, once
the turn has passed the gate (`DeferredReplies`). Larkfield does this for pages of more than 50 rows.

The bounds below have changed since: see [answers and snapshots](bounds-on-answers-and-snapshots.md).

## The problem

A turn holds its object until it ends. Reading 10,000 rows from RocksDB alone takes 4 to 5 ms, before they are decoded and rendered, and every hold on that show waited meanwhile.

## What a snapshot is

It is the store's snapshot of the shard, the object's entries that the store may lack, and the writes of the batch's earlier turns. None of them is ever changed, so the turn
copies only references. The store's part takes about 5 µs, because [its buffer is immutable](sorted-runs-in-the-write-back.md). The snapshot reads the object's schemas for itself, and so shares no decoder state with the instance.

## Choices

We reasoned about these alternatives, and built none of them.

- **Begin at the turn, or after the gate.** Beginning at once would save the gate's wait, about a millisecond. But finished replies of up to 8 MiB would pile up
  while the gate was shut, and nothing would have counted them. After the gate, at most two replies exist at a time on a node, and a fence has only snapshots to close.
- **When the body fails.** The body runs under the same limits of time and memory as a feed's code. A busy node can exceed those through no fault of the author's, and a 500 would then be a new kind of failure.
  So the request runs again as an ordinary turn, which is safe for a GET. A real mistake is then reported, blamed and contained as it always was, at the price of running twice.
- **When 64 are open.** The next is made within its turn. A refusal would have been a change that clients could see.

## What it does not do

A short page is still made within its turn, so that it does not queue behind long ones. Only maps have snapshots; a handler reads cells before it returns.
