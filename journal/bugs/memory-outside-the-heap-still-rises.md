# Memory outside the heap had not levelled off

**Narrowed, and open.** Found in a sale of ten minutes, in which each node's anonymous memory grew from 0.6 GB to 1.2.

**Cause.** Most of that was free room in `malloc`'s arenas. [Fewer arenas and trimming](../memory-outside-the-heap.md) ended it.

**What is left.** In a light sale of 100 minutes, one node's mean went from 450 MB to 465 in the last twenty. That was not traced, and no longer run was made.

**Test.** `NativeHeapTest` has the trimming. [A script](../../faults/outside/open/slow/memory-outside-the-heap-keeps-rising.py) is expected to fail for the rest. It has not been run for its 100 minutes.
