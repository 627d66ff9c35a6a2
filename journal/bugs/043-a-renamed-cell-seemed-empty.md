# A renamed cell or map read as empty

**Fixed for a constructor that throws in the check at start.** Its objects are checked as they load.

**How it showed.** A constructor parsed its id, so the check at start saw none of its cells, and only warned. After a rename, 900 cents read as 0.

**Cause.** The history had no names to compare.

**Fix.** The history now records that the type was checked only in part, so this outlasts a jar whose constructor stops throwing. For such a type,
`StateNames` compares the names that an object has stored with those that its instance declares. If one is stored and neither declared nor retired,
while a declared one is empty, the turn waits for another jar.

**Test.** `KeepingValuesTest.aRenamedCellDoesNotSeemEmptyAlthoughTheCheckAtStartCannotSeeIt`.

**Cost.** Loading such an object takes a seek for each of its cells and maps. After a rollback, one that has a cell of the newer jar and an empty one of the
older waits too. The history has one more kind of entry, which earlier builds cannot read; theirs is still read.

**Still unseen.** A constructor that declares other names for other ids, without throwing, which the guide forbids. Checking every type as it loads would catch
that, but would make most rollbacks of an added cell wait. Refusing a jar whose constructor throws would shut out every one that parses its id.
