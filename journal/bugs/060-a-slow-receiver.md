# A slow receiver held up its neighbours' messages

**Conclusion.** When a shard's window of messages is full, each pair of objects keeps only what it has in flight and a sixty-fourth of the window. The rest waits on disk.

**How it showed.** Beside 40,000 messages that took 10 ms each, a neighbour's one message had not arrived after 30 s.

**Cause.** The window holds the oldest rows, and only a pair that made no progress at all left it.

**Fix.** A `Conversation` spills its tail into an `Overflow`, and reads it back as its receiver takes it. The messages in memory are always the pair's first, so the order holds.
A pair has at most 1 MiB in flight, or a few large messages would fill the window by themselves.

**Tests.** `BusyPairsTest.slowReceiversDoNotHoldUpTheirNeighbours`. `messagesArriveOnceAndInOrderThroughStallsRefusalsAndTakeovers` guards the order.

**Cost.** A backlog that overflows is read twice, and each pair's reading passes over the other pairs' rows.

**What is left.** About three dozen slow pairs in one shard fill half of the window with their shares, and so do a great many pairs with one message each. Those are served oldest first, as before.

**What failed first.** The first version asked for the pair's share at each row. Spilling one row could bring the node under its bound and raise the share, so a later row stayed, passed
the spilled one, and made its receiver drop that as a repeat. `LossSimulationTest` caught it. An invariant now checks each attempt against the overflow.

**Not chosen.** Setting the slow pair aside, as a stuck one is, would have made the shard read its whole backlog again for each windowful of progress.
