# One shard that could not be handed over made a stopping node drop every call's answer

**Fixed.** After SIGTERM a node waits up to three seconds for its calls' answers, whether or not all its shards were taken.

**How it showed.** A tester of the operator's tools suspected it from reading, and it was then shown on real processes. Two of five nodes were dead, so one shard of a third had no majority.
That node got SIGTERM with charges under way in its other shards, which it handed over. It left without their approvals, the provider was slow to repeat them, and all 15 holds expired. With the fix all 15 were paid.

**The cause.** `NodeServer.stop` waited for answers only if the node owned nothing. Yet an answer is as useful to a shard that has moved, or to one that the node still serves.

**The fix** removes the condition.

**The test.** `RehearsalIT.evenIfSomeShardsCannotBeHandedOver`, which was seen to fail without the fix.

**The cost.** A node that keeps a shard and has calls under way takes up to three seconds longer to stop. That includes the last nodes of a cluster that stops as a whole.

**A tester's attack, at 32e6737.** The tester killed two of five nodes, sent SIGTERM to a third that had to keep a shard, and let a provider that never answers repeats approve 15 charges four seconds later; all 15 were paid on this build and all 15 expired on fd075b4d, in one run each.
