# A large call from an earlier release stopped every owner

**Fixed.**

**How it showed.** 2a26d29 had an open call of nearly 4 MiB. After the upgrade, each owner that saw it fail halted.

**Found by** an independent test of the operator's tools, at 1a9ff1cd.

**Cause.** A call's row moves at its first failure. New calls leave room for that in an entry, but converted ones did not.

**Fix.** A call of over 2 MiB is converted straight into the place to which it would move. And a turn of the runtime's own that is too large [stops only its object](the-engines-failures-passed-for-the-authors.md), which covers a call that 0.1.0 has converted already.

**Tests.** `FormerCallsTest`, and `EngineFailuresTest.aSystemEventThatOverflowsItsEntryStopsOnlyItsObject`.
