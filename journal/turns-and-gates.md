# Turns and their gates

Turns now share entries, and pass the gate together: see [batches.md](batches.md).

**Problem.** One object must take tens of thousands of turns a second, while the loop that appends
and gates for it must never run a handler or wait for the store.

**No round trip for a turn.** The worker owns the object's state, overlay included, and keeps taking
events until the mailbox is empty. It posts each result to the loop and does not wait. The loop
tells it only how many of the object's entries have been folded, and whether there is room.

We first meant to post results in batches, cut by count and by time. But then a slow turn holds back
the answer to the turn before it, and the cut needs tuning. The loop already drains its queue in
bursts and flushes once, so one post for each turn batches just as well under load.

**A gate for each object, not each shard.** One queue for the shard is less code, but a read of one
show would wait for the sync of another show's write. With a queue for each object the shard keeps a
list of the gates that hold something, and walks only those.

**The overlay is a hash map.** A tree would make scans easy, but a hold and its payment make 14
changes and no scan. A scan sorts the few unfolded keys in its range when it needs them. An object
is evicted only once its last entry is folded, so the overlay never has to live apart from it.

**Admission.** A burst may queue: after a takeover, thousands of requests arrive at once and clear
in a moment. Only an object that has been busy for a second without a break sheds, down to 50 ms.

The first rule shed by how long the oldest request had waited. In a test of the mailbox alone, at
three times its capacity, waits still reached 150 ms: it admitted everything for 50 ms and learned
the cost afterwards. The rule now forecasts the wait from the queue's length and the recent pace of
turns, and in the same test the object is never idle and no wait reaches 100 ms.

Under overload, timers and answers go before requests. The alternative is to grant holds faster than
they are paid for or expired. At other times answers now [stand back for a moment](beside-the-hot-turn.md).

**Memory.** Waiting bytes are bounded for each object and for the node. Half of the node's bound is
kept for objects that hold almost nothing, so that a few crowds cannot shut out every other show. An
instance's own fields cannot be measured; the bytes that its constructor read stand in for them
(and now [those that it allocated](what-strangers-leave-behind.md)).

**What a hold costs.** Larkfield's hold with a key, and the turn for its payment's answer, in one
process with a fake store: 2 entries, about 830 bytes of log, 1 read of the store (the key), no
scan, and about 21 KB allocated, of which over a quarter is JSON. The profile was flat.

**Commits.** 83094a1 has the first rule of admission, and 2759cac the forecast. Two of these choices were later
reversed. Results do go back to the loop in batches, [one for each beat](beats.md) (da4bf16), and the overlay became [a
packed table](the-hot-turn.md) (93e7cdd).
