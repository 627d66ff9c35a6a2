# A full disk made a sound store be set aside

**Fixed.** A store that cannot write as it opens is not taken for damaged. The node refuses to start, and keeps it.

**How it showed.** A node was killed while it wrote a table, and started on a disk that was all but full. It came up as a new disk.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** RocksDB reports a failure to write its options with no code for "no space", and only after it has deleted the unfinished table. So our probe found room.

**The fix.** `Diagnosis` knows that message, and those of a failed append, a full disk, a quota and a lack of memory.

**The test.** `DiagnosisTest.aStoreThatCannotWriteAsItOpensIsNotDamaged`.

**The cost.** A disk that fails every write must be replaced by an operator. The messages are RocksDB's, so check them when it is upgraded.

**Review.** We ran the case that first showed it again, and it held. Reading the fix found no way round it.
