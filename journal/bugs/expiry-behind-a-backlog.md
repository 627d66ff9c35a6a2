# An expiry is late behind a backlog of inherited calls

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Open, and narrowed.** After a change of owner, a show's holds expire late while the new owner repeats those of the show's calls that were sent and not answered. Calls that nobody had sent no longer count. Requests to those shows wait meanwhile,
so no answer shows a late hold, but a watcher can see one.

**How it showed.** Once `Reckoning` timed the answer that shows an expiry, one seed in 500 failed. A hand-over had left about a hundred calls to an outbox that held two at a time.
With the usual limits it takes a backlog to which the provider needs over a second to give a first attempt, as after an outage of the provider.

**Found by** the simulator, in a review of the mend of [001](001-approved-hold-expires.md).

**The cause** is the mend of [001](001-approved-hold-expires.md). Any inherited call may have been answered, so its object's timers wait.
A new owner that cannot ask about every call within a second must either be late or risk expiring an approved hold, and it chooses to be late.

**What narrowed it.** Calls on disk used to hold up every timer of their shard. `UnreadCalls` now surveys them, and frees the objects that have none there, unless over 16,384 have. And the calls in memory of an object
whose timer is due no longer queue behind its neighbours'. The survey costs one more scan of the calls that do not fit in memory. An object whose own call is on disk [has it fetched](failing-calls-expire-approved-holds.md).

**What narrowed it further.** While there is a backlog, `UntriedCalls` keeps a mark in the shard's head: the number of a tenure's first call that has had no attempt. No owner sends a call from the mark on until a majority has
a higher one, so a successor need not doubt those calls. The mark is moved ahead of the attempts, by about a fifth of a second's worth, or more if the log is slow. Marks are ignored after a restore or an accepted loss.
The tests are in `UntriedCallsTest`. With that, the bound of ten seconds could go, which had [expired approved holds](001-approved-hold-expires.md).

**The cost.** With no backlog nothing is written. During one, a shard logs a small entry ten or more times a second, and a call that reaches the mark waits for the log. The head has one new record for each destination, which
[needed a new format](an-earlier-build-opened-a-later-folder.md), since an earlier build would not move it. Without it, every call is in doubt. A backlog gets its mark only after 100 to 200 ms. And what is left of this bug now has no bound: a show with 30,000 calls in doubt, at a provider that takes
a thousand a second, is shut for half a minute if one of its timers is overdue.

**What remains has no fix that keeps every promise.** If more calls have lost their answers than the provider can repeat in a second, the owner cannot know in time which holds expire. Calls that were refused count too, since
a refusal is not saved. Saving each would narrow this again, at two writes for each failed attempt. We have not tried that.

**The test.** `InheritedCallsTest.anObjectsOwnBacklogMakesNoTimerASecondLate` is expected to fail. It now lets each call have its attempt before the takeover, so that it shows what remains. `LostAnswerStoriesTest.theSearchForSuchApprovalsMakesNoOtherHoldExpireLate` now passes. In every seed, `Reckoning` requires that no read finds a late hold, whatever the backlog,
and that an expiry with no backlog is seen within a second.
