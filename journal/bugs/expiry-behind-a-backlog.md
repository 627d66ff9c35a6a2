# An expiry is late behind a backlog of inherited calls

**Open, and narrowed.** After a change of owner, a show's holds may expire up to ten seconds late while the new owner works through that show's inherited calls. Requests to those shows wait meanwhile,
so no answer shows a late hold, but a watcher can see one.

**How it showed.** Once `Reckoning` timed the answer that shows an expiry, one seed in 500 failed. A hand-over had left about a hundred calls to an outbox that held two at a time.
With the usual limits it takes a backlog to which the provider needs over a second to give a first attempt, as after an outage of the provider.

**The cause** is the mend of [001](001-approved-hold-expires.md). Any inherited call may have been answered, so its object's timers wait.
A new owner that cannot ask about every call within a second must either be late or risk expiring an approved hold, and it chooses to be late.

**What narrowed it.** Calls on disk used to hold up every timer of their shard. `UnreadCalls` now surveys them, and frees the objects that have none there, unless over 16,384 have. And the calls in memory of an object
whose timer is due no longer queue behind its neighbours'. The survey costs one more scan of the calls that do not fit in memory. An object whose own call is on disk still waits for the window to reach it.

**What might narrow it further.** An owner could save how far its attempts have gone, before it goes further, and its successor would doubt no later call. That adds a write to the path of a call, and changes what is stored.
It has not been tried. It would not help where more calls were attempted than the provider can repeat in a second.

**The test.** `InheritedCallsTest.anObjectsOwnBacklogMakesNoTimerASecondLate` is expected to fail. `LostAnswerStoriesTest.theSearchForSuchApprovalsMakesNoOtherHoldExpireLate` now passes. In every seed, `Reckoning` requires that no read finds a late hold, whatever the backlog,
and that an expiry with no backlog is seen within a second.
