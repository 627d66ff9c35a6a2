# One look heard of only 4,096 sockets, and timers passed the answers on the rest

**Mended.** A look now takes as many passes over the sockets as their number needs.

**How it showed.** 6,000 calls were under way over HTTP/1.1 on one thread, which stood still for four seconds while all their answers arrived. 1,905 timers fired first, in each of two runs. With 4,000 calls none did.

**Found by** a tester of [the fix for its sibling](one-look-missed-http2-answers.md), on real processes. fd075b4 had it too.

**Cause.** The probe and the last look before a time-out relied on one pass, and one pass hears of only 4,096 sockets.

**Fix.** `Looks` takes a pass for each 1,024 sockets.

**Test.** `LooksTest` checks only that it takes more passes. The bug and its fix were seen on real processes.

**Cost.** A probe of such a thread is a little slower.
