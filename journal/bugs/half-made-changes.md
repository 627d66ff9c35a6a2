# An overflow of the stack left a timer, a call or a message half made

**Fixed.** A turn fails as a whole if anything was thrown in the middle of such a change, even if its handler caught that.

**How it showed.** A test set timers, posted calls and sent messages with ever more of the stack free, catching each `StackOverflowError`. The turns were saved with timers, calls and messages that the owner never fired or sent.

**Found by** [the work on batches](../the-work-on-batches.md).

**The cause.** Each is several steps: one or two rows, and an output that tells the shard's index. An overflow can come between any two.

**The fix.** `ObjectState.beginChange` and `endChange` count the changes that are under way, and `commit` refuses a turn that has one left. What outlives a failed turn cannot be mended so.
So the tables that a read fills now publish a slot, or a larger table, only when it is whole, and a cell forgets its value before it writes. We could not make those two fail, and changed them on reading alone.

**The test.** `StackOverflowTest`. `aHandlerMayCatchAnOverflowOfItsOwnOrARefusalAndCarryOn` is the correct use.

**The cost.** Each such change counts up and down once. That was not measured.

**Review.** The tests of timers and of calls fail if `commit` ignores a torn change. That of messages passed in that run. The test also hung, which was [a bug of its own](an-overflow-left-a-lock-held.md).
