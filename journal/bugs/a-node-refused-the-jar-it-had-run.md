# In an upgrade, a node refused the jar that it had just run

**Found by** an independent test of [the check of a name's use](calls-never-end-after-becoming-an-http-caller.md), at 10fb071f. One upgraded node ran a jar that turned `calls` into an `httpCaller`. The next would not start on the old jar.

**Cause.** The two have one fingerprint, and 0.1.0 had left no note of the first. So the second passed for the only one that had run.

**Fix.** A fingerprint that has run without such a note never gets one. The cost is that every jar with that fingerprint is admitted, as in 0.1.0.

**Test.** `SchemaHistoryTest.aJarThatRanBeforeUsesWereNotedCanBeRolledBackTo`.
