# Data and links of builds that called themselves 0.1.0 before its release were misread

**Fixed,** by refusing them. Found by an independent test of the operator's tools.

**How it showed.** A cluster of bc375ac0 was started on 965d927b. A confirmed value could not be read, and a timer never fired. With only one node restarted, the links broke.

**The cause.** An object's first rows moved at bbceb524, within format 6. Frames changed within link versions 8 and 9, and the test's fingerprints were edited to match.

**The fix.** No build speaks a link version before 10, which is the release's. A node refuses a folder of format 6 that has rows in their former place, before it applies its log (`PreReleaseRows`). A restore refuses such rows too.

**Not chosen.** Converting them. Those builds were never released, and we know of no complete list of what else changed in them. For the same reason, the data of builds between bbceb524 and the release is opened, but only its pinned sample is tested.

**So that it does not recur,** tests now pin bytes and name their version. The release itself wrote the expected bytes of `ZnodeBytesTest`, `FolderBytesTest` and `StoredClientsTest`, which has a socket and deferred replies.
`StoredFormatTest` pins the rows that this build writes in formats 6 and 7. The coordinator's `synced` file has a version (`SyncedFileTest`). The runtime's frames are still pinned only by their fields.

**The tests.** `DataFolderTest.rowsFromBeforeTheReleaseOfFormatSixAreRefused`, and `PreReleaseFolderIT`, which starts a whole node and fails if that skips the check. Both scripts that showed the bug on real processes pass, and bc375ac0 serves its folder again after the refusal.

**The cost.** A node on format 6 reads 16 rows at its start, or its log once more if its store has none. A cluster with link version 8 or 9 must stop whole to upgrade.
