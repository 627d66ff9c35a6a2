# `status` exited with 0 while the coordinator held no cluster

**Mended.** It exits with 3 if the node that answers cannot reach the coordinator, or finds the cluster gone from it.

**How it showed.** Found by a tester of the operator's commands. The text said that the coordinator was out of reach, but the exit code was 0. A rolling restart waits for that code,
so it would have stopped the next node, which could not have started again, and whose shards nobody could have taken over.

**The cause.** The code looked only at the shards.

**The fix** is in `StatusCommand`. The 3 already meant that all is served but one more failure may shut a shard, so there is no new code. A shut shard still gives 4.

**The test** is `StatusCommandTest`. **The cost:** a script that takes any code but 0 for an alarm now hears of each outage of the coordinator.

**A tester's attack, at fd075b4.** It held: 3 with the coordinator killed, paused, wiped, and wiped and given another cluster by `init`. For 2.3 s after a SIGSTOP the nodes still say that it is up.
