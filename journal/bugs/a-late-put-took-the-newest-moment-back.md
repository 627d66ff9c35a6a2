# A put that arrived late took the newest moment back

**Fixed.**

**How it showed.** Seeds 314238808, 314239298, 314239529 and 314239692 of `simulate --backups`. In each, the newest moment went back to exactly an earlier frontier, after a flaky spell of the bucket.

**Cause.** An idle node overwrites its last file. A put of that file failed, was repeated, was overwritten with a later frontier, and then arrived after all.

**Fix.** A name whose put has failed is never overwritten. Nor is one within 1.5 s, since some stores take one write a second for a name.

**Test.** `BackupBacklogStoriesTest.anIdleClustersNewestMomentNeverGoesBack`. The seeds themselves draw other faults now.

**Cost.** A node that has no writes of its own adds two files a second while others have, where it overwrote one.
