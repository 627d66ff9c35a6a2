# A rollback hid a rename

**Fixed, by [the objects' catalogs and `app.moved`](../an-objects-catalog.md).** That replaced the first fix, which covered only a jar that had not run before. This file tells of that fix, and of why it could not be finished.

**How it showed.** The first jar had the cell `amount`, and the second wrote both `amount` and `cents`. After a rollback to the first, a balance went from 100 to 900.
A third jar, which had only `cents`, was admitted without `app.retired`, and answered 100.

**Found by** a tester of the operator's procedures, on real processes.

**Cause.** `SchemaHistory.admit` returned early for a jar that had run before, and so never noted that `cents` had been given up.

**Fix.** Such a jar skips only the search for conflicts. The notes refuse only jars that have not run, so restarts and rollbacks are admitted as before.
Since a rollback can now make the history grow, the limit on its size holds only for a new jar.

**Tests.** `SchemaHistoryTest.norToOneThatARollbackGaveUp` and `SchemaRecordTest.aFullHistoryRefusesOnlyAJarThatHasNotRun`, both seen to fail without the fix.
Two more in `SchemaHistoryTest` show that upgrades, restarts and rollbacks are still admitted.

**Cost.** A node that restarts on the old jar in the middle of an upgrade counts as a rollback, and the note is never removed. Later jars that have the newer cell
must name in `app.retired` each cell and map that their type has lost. No format changes.

**What that left open.** A jar that has run before is always admitted, even if a cell of it has gone out of date since: the first jar after the third, or the third again after that.
The history cannot tell this from a restart in the middle of an upgrade, which must be admitted. `aRollbackToACellThatIsOutOfDateIsRefused` was expected to fail, and so were two stories of `DroppedCellTest`, which showed the wrong answer.

**What was tried.** We checked each object instead. A jar that changed an object marked each stored cell that it lacked, and a jar that had a marked cell, but lacked one of that writer's, waited with 503.
That ended both wrong answers. It also shut correct applications, which had dropped one cell and added an unrelated one: after a rollback, and even after a plain upgrade, for each object that an old node had written last.
Those objects would have waited until another jar was deployed. We then marked only the cells that the writer names in `app.retired`. That caught neither story, since a move in three steps retires nothing.

**Why no check alone could mend it.** A cell that has moved and one that was only dropped give the runtime the same declarations and the same writes. `DroppedCellTest` tells each story both ways, and one must be answered where the other must not.
Only the author can say which it is, and the API had no word for that.

**A tester's attack, at aca0e3f2.** The first case was repeated on real processes, and the third jar was refused. Four nodes went from 50b9371e to this build under load, with changes of jar and kills: no jar was refused, none of 3,523 operations was lost or doubled, and a backup restored correctly. A full history was not tried.

**What stays with the author's word.** A jar that calls a moved cell retired, or writes something other than the copy into a new cell, gives the same declarations and writes as a correct one. So the argument above holds for both, and the earlier value or the wrong one is read.
Two tests of `DroppedCellTest` show that, and are expected to fail.
