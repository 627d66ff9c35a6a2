# Threads for turns

**The problem.** Authors write plain blocking Java, and some of it will sleep, block or loop for
ever. That must cost only its own object, even on two cores and even when many objects do it at
once. Yet the usual turn takes microseconds, so the hand-off has to be cheap.

**Options.**

- *A fixed pool.* As many stuck handlers as threads stop the node.
- *A virtual thread for each batch.* Blocking is free, but virtual threads are not time-sliced. Two
  endless loops would occupy both carriers of a two-core host for good.
- *A cached pool.* Nothing is held up, but a burst over thousands of objects starts thousands of
  threads, just when the node is busiest.
- *A small pool that replaces its stuck threads.* Chosen.

Every 10 ms the loop looks at the workers. One that is still in the same task is stuck, and two more
may run in its place. With one replacement each, a queue of 200 blocking handlers would take a
hundred such steps to get through on two threads; with two it takes seven. Progress is a counter and
not a time, so a garbage collection does not make every worker look stuck.

New threads do not make new cores, and fifty endless loops would leave the node's loop a sliver of
one. So a turn that lasts a second has its stack logged and its thread's priority lowered. The JVM
ignores `Thread.setPriority` on Linux, so this calls `setpriority` directly. A process may not raise
a priority again, so such a thread ends with its task.

The loop wakes at most one worker at a time, and that one wakes the next if there is more to do. A
burst therefore costs the loop one system call, and under load none ([beats.md](beats.md)). Nothing spins.

**What is left.** Java cannot stop a thread. An endless loop keeps its thread until the node
restarts, and at 2,048 stuck threads other objects do wait. `holdfast_stuck_turns` shows it coming.
(No longer so: see [the bulkhead](containing-an-authors-mistakes.md#the-bulkhead).)
