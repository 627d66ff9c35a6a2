# Two test suites shared their cores

**Report.** At 3f3d63f0, `UnderLoadIT` said that service did not return within a minute after two nodes were killed
in the middle of a takeover. No answer was wrong. The same code had passed the test a quarter of an hour earlier.

**First guesses.** The heap had just begun to follow the machine, and a successor had just begun to wait out the former
owner's attempts. Neither fits. The nodes' command lines still had a heap of 2 GB, untouched at the start. And the
surviving node served every shard again 47 s after the kills, as soon as it had one follower.

**Cause.** The run of another commit, c5f09f1, was believed to have been stopped, and had not been: its log goes on for ten
minutes into this run. The suite pins each job to cores of its own, and both suites chose the same cores. So this job's
three nodes, coordinator and load shared two cores with another such job.

| | alone | beside the other suite |
|---|---|---|
| the whole suite | 589 s | 800 s; the other 837 s |
| this job | 117 s; 123 s | 206 s |
| from a JVM's start to the node's first line, ninth decile | 10.9 s | 18.2 s |

The second restarted node was ready 58 s after its kill, so the cluster could not be at full strength in time. The other
suite failed three jobs in the same ten minutes. In two a wait ran out. In the third, a cold sale with 0.9 cores
let one hold expire 4 ms before its first charge arrived, as [a cold cluster on two cores](../a-cold-cluster-on-two-cores.md#what-is-left) does.

**Verdict.** Nothing in the product or the test was changed. That a starved node starts slowly is
[a known issue](a-restart-took-a-minute.md). To stop a suite, end the process group of `timeout` too, if it runs under one.
