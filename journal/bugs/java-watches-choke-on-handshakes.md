# The Java client's watches choked on their own handshakes

**Fixed.** Over `https` a watch waits for one of its node's 16 turns before it connects.

**How it showed.** Found by a review of [the same bug in calls](java-client-chokes-on-handshakes.md). We then had a client on one core start 5,000 watches at three real nodes. After 77 s three of them had had a view, and thousands of handshakes were still under way.

**Cause.** Every watch connected at once, as they also do when their node dies. No handshake ended within its five seconds, so each was thrown away and begun again.

**Fix.** Watches have `Handshakes` of their own, so that no call waits behind them. A turn ends when the WebSocket has opened or failed, or after half a second.
That limit is needed because a WebSocket does not say when its TLS is ready, so a watch that waits for a stuck shard would keep its turn for five seconds. After five seconds without a turn, a watch chooses its node again.
In the same trial, all 5,000 had their views within 25 s.

**Tests.** `HoldfastTest.aWatchMakesNoConnectionWithoutATurn` and `aCrowdOfWatchesTakesTurnsToShakeHandsAndNoneWaitsForEver`. Both failed with the turns taken out.

**Cost.** A client opens at most 16 watches at a node in the time that one takes to open. If hundreds of its watches wait for a stuck shard, they use the turns up at 32 a second for each node, and its other watches take seconds longer to connect.
A client that cannot make even 32 handshakes a second for each node could still choke.

**The fix caused a bug,** which is open: [stuck watches delay healthy ones](stuck-watches-delay-healthy-ones.md).
