# The collector in a sale

**Decision.** ZGC stays, with the same heap, and large hosts get `-XX:ZFragmentationLimit=1.5`. No allocation stalled in any run. What hurts the tail is the number of cycles,
since each stops the node three times, and a stop lasts until the slowest thread has noticed it.

The sales were on a 32-core virtual machine with a load of 50 to 120 from other programs, and no run sustained 60,000 holds a second. So the counts below mean more than the times.

## What the logs showed

The hot show's owner had about 300 MB alive, and a soft limit of 1 GB. Yet at 20,000 holds a second it began a young cycle up to fifteen times a second, and its collector used 1.3 cores.
ZGC's own pauses were at most 0.5 ms. But the safepoints around them took 2 ms at the median and up to 39, or 9% of all the time, because a thread that is waiting for a core
cannot reach one. **Look at `-Xlog:safepoint`: `-Xlog:gc` does not show this.** We suspect the nice threads of the feeds most, but did not trace it.

Even cycles of 30 to 50 ms reported over 100 MB as allocated while they ran. ZGC gives each core its own 2 MB pages to fill, and abandons them when a cycle starts. That is 64 MB on 32 cores, and
counts as allocation, so more cycles bring on still more. ZGC uses one page for all cores if theirs would exceed `ZFragmentationLimit`, as a percentage of the heap. At 1.5% of 2 GB, that is from 16 cores on.

| the owner's first 20 s of collecting | cycles | of them major | most heap in use, MB |
|---|---|---|---|
| default, 20,000 offered and nearly all granted | 152 | 13 | 1,342 |
| default, 60,000 offered, overloaded | 95 | 15 | 1,052 |
| a limit of 1.5, 20,000 offered, overloaded for want of cores | 33 | 5 | 1,070 |

Those runs did not do the same work, and the last still showed 100 MB allocated in its smallest cycle, so our explanation may be only part of the story. We therefore also ran a program with 24 threads, which allocated about 750 MB a second
beside 280 MB that stayed alive, with each setting at the same time.

| 14 s | cycles | seconds of CPU, in all |
|---|---|---|
| default | 74 | 19.5 |
| a limit of 3 | 50 | 16.8 |
| **a limit of 1.5** | 45 | 16.4 |

The price is that an old collection compacts pages with less garbage in them.

## What did not help

With one allocating thread, the default took 30 cycles.

- **A soft limit of 1.25 GB** took 23. But a node has 600 to 800 MB outside its heap, and the owner already reached 1.9 GB.
- **A fixed number of threads, with `ZAllocationSpikeTolerance=1`,** took 25 with four and 27 with eight. That rule allows for the variance of the allocation rate, which a sale has and this program had not, so we left it.
- **A tenuring threshold of 1, or `ZYoungCompactionLimit=5`,** took 32 and 29.
- **Transparent huge pages, alone or with compact headers.** Three nodes with equal shares of 600 shows, one with each setting and one with neither, used 1.41, 1.38 and 1.39 cores.
  The heap itself gets huge pages only if the host allows them for shared memory, and ours does not.

What is left is to allocate less.
