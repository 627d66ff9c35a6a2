# A moment of full disk made the coordinator forget confirmed claims

**Fixed.** A member of the coordinator stops with status 70 at the first write to its log that fails (D5).

**How it showed.** The lone member's disk was full for a moment, and it went on serving. At its next restart a shard's epoch went from 3 back to 2, and no node would start.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** ZooKeeper answers a failed write with a new election, and then appends behind the torn record. A restart reads only as far as that record.

**Fix.** `MarkingLog` halts the process when an append, a sync or a change of files fails. It does not unwind first, since closing the log would write its buffer a second time.
A write that is cut short because the member is being stopped is exempt.

**Test.** `EnsembleMemberTest.aMemberHaltsAtTheFirstWriteThatFails`.

**Cost.** Something must start the member again, as for a node.

**Review.** The case was run again, and held. We read the other ways in which the member writes, which are snapshots, the files of epochs and cutting the log back, and found none that appends behind a torn record.
A second review restarted a real member three times while its disk stayed full, which left a torn snapshot and a log of only a header. Each time it stopped again, and once it had room it had every epoch. With the fix taken out, its test fails.
