# A jar with a repeated entry no longer started

**Found by** an independent test of what the code assumes of other software.

**How it showed.** A jar with two entries called `META-INF/LICENSE`, which f19c17e4 had run, "failed its checksum".

**Cause.** `ZipFile` finds an entry's bytes by its name, so one twin's bytes met the other's checksum.

**Fix.** Only the entry counts that the class loader finds, which gives the digest of f19c17e4. Twins that are alike still count twice, because 2d95dd09 has stored such digests, and would otherwise find its deployed jar damaged.

**Tests.** `ClassPathTest.ofTwoEntriesWithOneNameTheOneCountsThatJavaReads`.
