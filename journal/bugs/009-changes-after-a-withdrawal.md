# Changes were shown after a view was withdrawn

**Fixed.** A turn decides once whether its feed may be watched. If so, it looks for a withdrawal, always. If not, its changes are neither pushed nor stored, so no relay can get them.

**How it showed.** A turn published "closed" and withdrew the view. Up to 77 later changes reached a watcher, and even a cheap view leaked at three changes a second.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**The cause.** A turn looked only within a budget of a thousandth of the object's time. It also skipped the look when the owner knew of no relay, as after a takeover,
and yet stored its changes for relays to fetch later.

**The fix.** The budget for looking is gone, for probes too, and with it a joiner's wait for the next look. An author whose view is dear can say separately whether
it exists, with `Context.publisher(feed, exists, view)`. Larkfield does, or each hold would copy the seat map. The changes of the turn that withdraws the view are still shown.

**The tests.** `StaleCopiesTest`: `noChangeFromAfterAWithdrawalIsShownHoweverBusyTheFeedAndDearItsView`, and
`changesMadeWhileWithdrawnAreNotShownByANewOwnerThatKnewOfNoRelay` with the two after it.

**The cost,** which we did not measure. Without `exists`, every turn that publishes to a watched feed makes the view. A view of 64 KiB or more counts as watched
for as long as its changes are stored, which is a million changes after its last probe. A probe's answer lost a field, so the wire changed.

**Review.** The outside script passes. `RandomFeedsTest` mixes published and unpublished writes, withdrawals, upgrades, lapsed leases, and lost and reordered pushes. In 5,000 seeds no listener got a change from a turn that began with the view withdrawn.
