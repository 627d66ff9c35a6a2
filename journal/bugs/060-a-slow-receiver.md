# A slow receiver held up its neighbours' messages

**Conclusion.** When a shard's window of messages is full, each pair of objects keeps only what it has in flight and a sixty-fourth of the window. The rest waits on disk.

**How it showed.** Beside 40,000 messages that took 10 ms each, a neighbour's one message had not arrived after 30 s.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** The window holds the oldest rows, and only a pair that made no progress at all left it.

**Fix.** A `Conversation` spills its tail into an `Overflow`, and reads it back as its receiver takes it. The messages in memory are always the pair's first, so the order holds.
A pair has at most 1 MiB in flight, or a few large messages would fill the window by themselves.

**Tests.** `BusyPairsTest.slowReceiversDoNotHoldUpTheirNeighbours`. `messagesArriveOnceAndInOrderThroughStallsRefusalsAndTakeovers` guards the order.

**Cost.** A backlog that overflows is read twice, and each pair's reading passes over the other pairs' rows.

**What is left.** [Thousands of slow pairs](hundreds-of-slow-receivers.md) in one shard still delay its other messages. That file also tells how the limit of 256, and the cost of the reading, went.

**What failed first.** The first version asked for the pair's share at each row. Spilling one row could bring the node under its bound and raise the share, so a later row stayed, passed
the spilled one, and made its receiver drop that as a repeat. `LossSimulationTest` caught it. An invariant now checks each attempt against the overflow.

**Not chosen.** Setting the slow pair aside, as a stuck one is, would have made the shard read its whole backlog again for each windowful of progress.

**Review.** Sixty receivers that took 25 ms for each message kept a neighbour's one message waiting for over 30 s on real processes, since what they had in flight filled the window by itself.
Now a pair whose oldest attempt is a second old overflows whole, like a stuck one, and all that overflow divide a quarter of the window between them. The same message then took 0.1 s
(`BusyPairsTest.aCrowdOfSlowReceiversDoesNotHoldUpANeighbour`). The cost is that up to 256 slow pairs each read past the others' rows.

The order held. `MessageStormTest` mixes late reads and workers, throws, suspensions, backups and takeovers. It passed 600 seeds before that change and 300 after, and fails if a pair that was set aside may send.
Before the change, three real nodes also handled 426,720 messages of up to 300 kB once and in order, through eleven kills, pauses and wipes, while their receivers were suspended and resumed.
