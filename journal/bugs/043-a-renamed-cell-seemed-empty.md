# A renamed cell or map read as empty

**Fixed.** What the check at start could not see is checked as each object loads.

**How it showed.** A constructor parsed its id, so the check at start saw none of its cells, and only warned. After a rename, 900 cents read as 0.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** The history had no names to compare.

**Fix.** `StateNames` compares the names that an object has stored with those that its instance declares. If one is stored and neither declared nor retired,
while a declared one is empty, the turn waits for another jar, unless the check at start has compared all of those names. It has not if no jar showed it the name, or
if some jar's constructor of that type threw. Each node follows the history, so a cell that a newer jar adds in plain sight holds up no old node.

**Tests.** `KeepingValuesTest`'s two tests of a renamed cell, and `aCellThatWasAddedInPlainSightHoldsUpNoRollback`.

**Cost.** Loading any object takes two seeks, and one more for each of its cells and maps. That was not timed. After a rollback, an object of a type whose constructor threw waits if it has a
cell of the newer jar and an empty one of the older. The history has one more kind of entry, which earlier builds cannot read; theirs is still read.

**Not taken.** Refusing a jar whose constructor throws would shut out every one that parses its id.

**Review.** The first fix checked only types whose constructors threw. One that declared `gold` for some ids, without throwing, could still rename it, and the cell read as 0.
Checking only once a second jar has run would miss that too, since both jars show the check the same names.
