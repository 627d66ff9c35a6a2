# Bugs found by the simulator

Each has a test that was seen to fail without the fix, the first seven in `RegressionStoriesTest`, in this order. Seeds mean something only
on the commit where they failed, so rates are given instead. None of these lost a saved write in any seed; the first four
could each shut a shard or keep it from healing.

**1. A node that could never start again.** 120 of 20,000 seeds, by the log's own check that epochs never fall. A deposed
owner's long tail is cut, and the store then folds the new owner's entries and happens to flush. At the next start, the old
tail is still in the write-ahead log, before the record that cuts it, and replay laid its end on top of the newer store. Replay
now ignores a tail that does not pass through the store's last entry.

**2. A sound disk called "lost".** Suspected on reading the code for the first bug, but no seed failed: one needless "lost"
heals unnoticed. A new invariant, that a node says "lost" only if its disk was harmed, failed 8 of 2,000. A checkpoint in the
middle of a burst wrote the newest entries first and the older ones after, and replay took the jump for a gap. It now writes
them once, in order.

**3. Trust announced before it was saved.** A few of 20,000 seeds ended with a shard shut for good. A newcomer said that it was
trusted while that verdict was still on its way to disk, was made a voter, and was killed. It came back "lost", and one real
loss then made a majority. A copy now says so only after the sync.

**4. A promise from a deleted copy.** 1 of 2,000 seeds, as a repair that never ended. A node was removed and added again in one
epoch, and a promise from its first copy arrived three seconds late. The owner sent its snapshot to that copy for ever. Had the
stale log matched, it would have counted entries that no longer existed. A promise now carries the record's version, and one
from before the node joined is ignored.

**5. Folding capped the write rate.** 6 of 10,000 seeds, as followers that lagged and buyers who were refused for 90 seconds. We first put it down to absurdly small settings. But each fold took one window of entries and then waited a whole period, whatever
was left. A fold that leaves a backlog is now followed by the next at once.

**6. Calls starved behind calls that never succeed.** 16 of 2,000 seeds, as charges that never reached the provider. An outbox
sets stuck rows aside to load others, and brought them back after a fixed time. If the next rows were stuck too, and slower to
show it, the two groups took turns for ever. Our first fix waited for any one call to succeed, which made the work quadratic: 12
of 10,000 still failed. Rows now stay aside for as long as it took to get past them.

**7. Tickets stuck after an outage.** 1 of 10,000 seeds. Messages that came back from being set aside joined their old
conversation, which was still backing off and still counted as stuck. So they were set aside again before they were sent, and
only later ones, which the receiver had to refuse, ever went out. They now start afresh. The runtime's own tests met
this one at about the same time.

**8. An outbox that read one row for ever.** 1 of 65,000 seeds. A window asks for a page while it is at most half full, and sets stuck rows
aside only when it is not asking. One stuck message left it just under half full, and the next did not fit beside it. So that row was read,
dropped and read again, and every message of the shard stood still. It takes a row of over half the window, which a large message can be on a
node whose windows are full. A window now keeps its last row if it would ask for a page without it. (`MessagesTest`)

**9. A copy deleted too early in a run.** 1 of 100,000 seeds (76271, at 6fd3d87). A node that had been replaced while down deleted its copy as it started, and logged that first, as always.
But a run's log counts only from its first checkpoint. Killed in between, it came back to an empty store under the last run's log, which called the copy trusted. Recovery saw the gap and
said "lost", so no write was at risk. The deletion now waits for that checkpoint, and the simulator's store refuses one that does not, with or without a kill. (`RegressionStoriesTest`)

**Commits.** 31cab8e mends the first five, 5f108c5 the sixth, f2aaabf the seventh and e1f8523 the eighth.
