# A jar from before a component erased the mark of its retirement

**Fixed.** A jar waits for a value whose writer has retired a name that it has not retired itself.

**How it showed.** The second jar added `discount` and saved 5000. The third retired it, and wrote the value. After a rollback, the first jar wrote it again. The second jar then answered with a discount of 0, where it should have waited.

**Found by** a tester of upgrades and rollbacks, on real processes.

**Cause.** The mark of a retirement is in the writer's schema, and `Survey` heeded it only if the reader still had the component. A jar that had never had it read the value, and stored it under its own schema, which has no mark.

**Fix.** `Survey` counts the mark as a part of the value that such a jar does not know. The check at start let a later jar drop `@Retired` from a record that is only a map's key, and that jar would now have waited for its own data, so `Compatibility` refuses it.

**Tests.** `RollbackTest.aJarFromBeforeAComponentCannotEraseTheMarkOfItsRetirement` and `SchemaChangeTest.evenAMapsKeyMustKeepItsNamesRetired` failed without the fix.

**Cost.** A rollback past both the retirement and the component's introduction now gets 503 for every value that the retiring jar wrote, as a rollback past the retirement alone always did. So does an old node during an upgrade that skips
every jar with the component. A record that reads `name#retired` needs the `@Retired` that the earlier record had. No format changed, and a value whose mark is already gone stays so.

**Not taken.** Letting the old jar read the value and only not overwrite it would still let it copy the value to another place, without the mark.

**A tester's attack, at aca0e3f2.** Nodes of 50b9371e wrote a value with a component and then with it retired. On this build the jar from before the component and the jar with it both got 503, and the retiring jar read and wrote the value again. Nothing broke. The rule for a map's key was only read.
