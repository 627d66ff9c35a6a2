# A restore all but stopped when a node fell silent

**Fixed.** An independent test of recovery found it, by pausing one node of three as 1,024 shards began to load.

**How it showed.** 32 shards opened every 15 s, although the others had taken the silent node's shards within 2 s.

**Cause.** A round worked through one whole survey, and each of that node's shards held a thread for a time-out.

**Fix.** After a time-out the command asks that node a small question. If that fails too, the node is passed over for the rest of the round.

**What we did not do.** Passing over a node after one time-out is 15 s quicker. But on a slow link every chunk times out, and the command must see that in order to send fewer at once.

**Test.** `SilentNodeRestoreTest`. The first case passes.

**Cost.** A silent node still costs one wait of 30 s.
