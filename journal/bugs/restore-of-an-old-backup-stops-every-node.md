# A change of owner during the restore of an old backup stored damage

**How it showed.** A backup of 2a26d29 was restored, and the shard's owner restarted once meanwhile. `restore` succeeded. When the first timer came due, each owner in turn halted: "a table has fewer rows than its wake row says".

**Found by** an independent test of the operator's tools.

**Cause.** A new owner converted former rows before it had read the shard's origin, so it converted half a backup. The restore then sent the same rows again, and the second conversion counted each timer, call and message twice.

**Fix.** An owner reads the head first, and converts only a whole shard. The first chunk that an ownership loads also deletes all that the shard had, so the result depends on nothing that an earlier owner did, of whichever release.

Damage that is already stored heals when it is met. A wake row only describes its tables, so a table that runs out before its count does corrects the count, and logs a warning.

**Weighed, and not built.** Recounting as a shard opens would scan all its work at every takeover, since a damaged row bears no mark once a turn has rewritten it.

**What failed.** The first healing left an object with a parked timer its wake row for ever, since nothing read that table from its start. Removing a parked entry now does.

**Cost.** One range deletion for each restored shard. A future bug that counts too many rows gives a warning where it gave a halt, also in the simulator.

**A parked answer** that 0.1.0 converted twice is two calls, of which only one has a notice. The other stayed in doubt for ever, and held back the timers that guard it. That was found by reading the first healing.
An object that loads now ends each converted call that no notice names (`ParkedTwins`), at the cost of reading its converted answers. A retry or a drop loads it. One whose answer was dealt with under 0.1.0 heals at its next event.
`FormerCallsTest.aParkedAnswerThatWasConvertedTwiceIsOneCall` fails without that. On real nodes, once, such a restore under 0.1.0 left 107 calls in doubt for 96 parked answers. After an upgrade and 96 drops none was left, and every timer fired.

**Tests.** `RestoreTest.anOldBackupThatChangesHandsIsConvertedOnlyOnceItIsWhole` and the next, and `MiscountedRowsTest`. The case on real nodes passes.
