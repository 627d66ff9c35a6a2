# Held-back changes were replayed onto a view that they were not made from

**Fixed.** A relay shows a change only on top of a copy with that change's own [stamp](../stale-views.md). `Mirror` enforces this, at the one place where changes are applied.

**How it showed.** A total was set to 500 without a publish, and then "add 1" and "set to 7" were published. Listeners had 1 where the truth was 501.
In the same way, watchers got lines that were written while the view was withdrawn.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**The cause.** To spare watchers a whole view, a relay tried the new stamp's changes on its old copy, and showed them if the end matched the owner's view.
A fold that ends well can still pass through a false state.

**The fix.** The mirror keeps its copy's stamp, and skips any other change. Filtering in `Subscription` would not do, because a queued view can be dropped,
and the mirror's copy is then older than the subscription believes. A jar's digest, which is part of the stamp, also skipped folders that were symbolic links
and `Class-Path` entries with characters such as `[`. It now covers them (`ApplicationJarTest`).

**The tests.** `StaleCopiesTest`: `changesAreNotShownOnAnOlderViewThoughTheyEndAtTheOwnersView`, the two after it, and
`changesMadeWhileADearViewWasWithdrawnAreNotReplayedThoughTheyLeftNoTrace`. Two tests that required the old saving now require the whole view.

**The cost,** which we did not measure. Each watcher of a busy feed gets one whole view whenever the owner's code changes. An object that mixes published and
unpublished writes sends its watchers whole views as often as its relays fetch them.

**Review.** Both outside scripts pass. `RandomFeedsTest` mixes published and unpublished writes, withdrawals, upgrades, lapsed leases, and lost and reordered pushes, and judges every step of every listener. It found [one more false view](another-builds-changes.md), and after that fix none in 5,000 seeds.
