# A jar inherited its forerunner's zone and locale

**Open.** No fix was tried.

**Found by** [an independent test of deploys](../disks-and-deploys-from-outside.md), on real nodes.

**How it showed.** A jar that sets no default keeps a static `DateTimeFormatter` and `Clock`. After its deploy it answered "2 Januar 03:00", and after restarts "1 January 18:00".

**Cause, by reading.** While the new load initialises, the JDK's own code still sees the defaults that the serving load has set.

**Test.** [The script](../../faults/outside/open/slow/a-deployed-jar-inherits-its-forerunners-locale.py).
