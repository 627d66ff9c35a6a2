# A change landed on the copy before a dropped view

**Fixed,** by the rule in [008](008-changes-across-stamps.md): the mirror applies a change only to a copy with that change's stamp.

**How it showed.** With real threads, a watcher whose view was "a" was shown a change that had been made from "aS".

**Found by** the search for broken promises at fbaa771, which reproduced it in a unit test. [The work on batches](../the-work-on-batches.md) had met it too.

**The cause.** The loop dropped a queued view for a newer one, and another thread took the change behind it before the loop had dropped that too.

**The fix.** No order of dropping matters any more, since the change no longer fits. The newer view is also queued before the old entries are removed,
so that a joiner cannot find the queue empty and be given the old copy.

**The test.** `MirrorTest.aChangeWhoseViewWasDroppedFromTheQueueDoesNotLandOnTheCopyBefore` sets up what the other thread finds, with no race. The fix costs nothing.

**Review.** Read again, and tried by `RandomFeedsTest`, whose listeners read seldom enough for views to be dropped from the queue. It runs on one thread, so the race itself was not tried again.

A second review ran the original race on two threads, with stamps added to its views. It held for 30 s, and failed within two with the whole fix taken out.
