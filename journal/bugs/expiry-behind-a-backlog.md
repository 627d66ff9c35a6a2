# An expiry is late behind a backlog of inherited calls

**Open.** After a change of owner, holds may expire up to ten seconds late while the new owner works through the calls that it inherited. Requests to those shows wait meanwhile,
so no answer shows a late hold, but a watcher can see one.

**How it showed.** Once `Reckoning` timed the answer that shows an expiry, one seed in 500 failed. A hand-over had left about a hundred calls to an outbox that held two at a time.
With the usual limits it takes a backlog to which the provider needs over a second to give a first attempt, as after an outage of the provider.

**The cause** is the mend of [001](001-approved-hold-expires.md). Any inherited call may have been answered, and until it is read from the disk it may be anyone's. So the shard's timers wait.
A new owner that cannot ask about every call within a second must either be late or risk expiring an approved hold, and it chooses to be late.

**What might narrow it.** An owner could save how far its attempts have gone, before it goes further, and its successor would doubt no later call. That adds a write to the path of a call, and changes what is stored.
It has not been tried. It would not help where more calls were attempted than the provider can repeat in a second.

**The test.** `LostAnswerStoriesTest.theSearchForSuchApprovalsMakesNoOtherHoldExpireLate` is expected to fail. In every seed, `Reckoning` requires that no read finds a late hold, whatever the backlog,
and that an expiry with no backlog is seen within a second.
