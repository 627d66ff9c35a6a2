# A slow core is not a stall

**Decision.** On Linux, every thread of a node keeps off a core that takes most of the host's device interrupts. Beyond that, a worker or
a loop that has not run out of work for 20 ms moves itself to another core, whatever the cause. Nothing is pinned, and no privilege is needed.

## The problem

Sales had stalls of 100 to 800 ms on the hot show alone. Each that was sampled found the show's thread on the core that takes all of the
disk's interrupts. It got too little done there to sleep again, and Linux chooses a core when a thread wakes. With everything kept off that core
by hand, the p99 was 4 ms, and otherwise 491. On our second test machine the disk had sent 28 million interrupts, every one to core 31, which had eight times the
soft-interrupt time of the others. That core was also one of those to which the store and the feeds were confined.

A host can also halve a core's speed, by running another guest on the same physical core ([beside-the-hot-turn.md](beside-the-hot-turn.md)).

## Options

- **Pin the hot thread.** Any core may turn slow, and nodes that share a machine would choose the same one.
- **Go by interrupt time in `/proc/stat`.** Our kernel shows no hard-interrupt time at all, since it is built without that accounting. So we count
  interrupts in `/proc/interrupts`, every two seconds (`InterruptMonitor`). The first reading covers the time since the host started, so a node
  usually knows the core before its first rush, and a quiet spell changes nothing.
- **Move a thread whose run-queue delay or stolen time is high.** Neither shows interrupts on this kernel, nor a shared physical core, and those are
  the two causes that we have seen. We did not build it.
- **Move a thread that is behind** (`Migration`). Every cause has the same symptom, which is that the thread never waits. A thread that merely has
  too much to do would lose its caches for nothing, so the delay doubles with each move, up to 640 ms, and starts over once it has caught up.

Changing a thread's affinity puts it on an arbitrary core. So it then sleeps for a microsecond, which lets Linux look for an idle one, and takes all of its cores back.

The monitor starts after the rehearsal, because Java counts processors by the calling thread's affinity, and a host of eight cores would size its pools for seven.
The process's first thread is never changed: it records which cores the operator allowed.

## What was measured, and what was not

The rules have unit tests, and `AffinityTest` checks them against the real kernel. **We have not yet shown their effect on a sale.** The machine
was shared with builds throughout, with a load of 25 to 65 on 32 cores, so there was seldom a better core to move to.

A thread that was 70% busy with arithmetic ran for 1.5 s, twelve times with `Migration` and twelve without, in turn, at a load of about 60.
Its longest lag had a median of 7 ms with and 4.5 without, and a worst of 354 and 49. That shows no gain on a full machine, and possibly a loss: the move itself can land
on a crowded core. It should be repeated on a quiet one.

One `sale --busy-host` at the same load gave the five nodes under 6 cores of the 11 that they needed, and collapsed. That option slows all cores
at once, so only headroom can pass it.
