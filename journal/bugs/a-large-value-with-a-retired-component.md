# A large value with a retired component could not be overwritten

**Fixed.** Copies that do not fit into a turn's entry are logged just before it, in entries of their own.

**How it showed.** A cell held 3 MiB, and a jar retired one of its components. Each `set` of a value as large then got 500, as did a turn that removed more than 4 MiB of such entries from a map. Found by a review of the fix.

**Cause.** [The old value was copied](040-a-retired-component-was-gone.md) in the same entry as the write, and an entry has at most 4 MiB.

**Fix.** A log survives as a prefix, so the turn is never saved without its copies. They can be saved without the turn, which loses nothing: the value is then in both places, and the repeat finds its copy and makes no second one.
A copy stays in the turn's own entry if the turn itself has written to its key, since it could otherwise replace an earlier copy.

**Tests.** `RollbackTest.aLargeValueCanStillBeOverwrittenOnceItsComponentIsRetired`, and the two after it.

**Cost.** No format changes. A turn's copies are in memory together, so they have a bound of their own, 16 MiB. Beyond that the turn fails, says why in the log, and changes nothing.

**Not taken.** A kind of write that moves a row would depend on what it replaces, which no change in the log may.
