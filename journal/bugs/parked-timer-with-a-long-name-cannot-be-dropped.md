# A parked timer with a long name cannot be dropped

**Open.** No fix has been tried.

**How it showed.** `parked --drop` refused the listed name of a timer whose name was a legal 700 bytes, all of which need escapes.

**Found by** an independent test of the core, at 965d927b.

**Cause, by reading.** `TimerId.visibleName` gives up to 6,144 characters, and `Inspector.NAME_LENGTH_MAX` is 4,096.

**Test.** [Its script](../../faults/outside/open/slow/parked-timer-with-a-long-name-cannot-be-dropped.py) is expected to fail.
