# Timers wait for a slow newcomer's install

**Open.** A busy shard's timers can be up to 32 s late while a new replica with a slow disk installs its snapshot. Nothing is lost.

**How it showed.** Found by a tester of the fix of [054](054-snapshot-starts-over.md), by reading, and then shown in the simulator.

**The cause.** Once writes yield to a newcomer, the shard may write only a window during the install (`Pacer`). Requests use that up. A timer's turn writes too, so it waits for room like any other (`Lane`).

**The test.** `SeedingStoriesTest.norDoTimersWaitForOneThatIsStillInstalling`, which is expected to fail.

**What to do.** Stop the newcomer, and the shard [goes on at once](a-dead-newcomer-stopped-its-shard.md).

**What might mend it.** Timers could have an allowance of their own. They would need room in memory too, which the pinned entries take. That has not been tried.
