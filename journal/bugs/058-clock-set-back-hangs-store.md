# A clock that was set back hung the store

**Fixed.** The store no longer uses RocksDB's rate limiter.

**How it showed.** With the wall clock set back by an hour while a table was being written, no table was finished for 40 s, and so no checkpoint.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** The limiter waits for a deadline by the wall clock. Without it the same steps of the clock hold up nothing.

**The test.** `TuningTest` only checks that there is no limiter. The shim of `holdfast check` does not lengthen a wait that has begun, so it cannot show the hang.

**The cost.** Flushes and compactions are no longer held to 128 MB/s, so on a slow disk the log's syncs may wait longer behind them. They still go out 256 kB at a time. We did not measure it.
The slow deletion of dead tables also goes by the wall clock. Nothing waits for it, and it has a bound of its own.

**Review.** We ran the case that first showed it again, and it held. `TuningTest` fails once the limiter is put back.
