# A cluster that began on 0.1.0 admits a jar that turns an `httpCaller` into `calls`

**Fixed for deploys, and open for starts.** Found by an independent test of the operator's tools, on real nodes.

**How it showed.** A jar with an `httpCaller` ran under 0.1.0, and then under this release. One that differed only in using `calls` was admitted, where [it should be refused](../../docs/upgrading.md). An open call was never finished, and its timer waited. Nothing was lost.

**The cause.** The two jars have one fingerprint, and 0.1.0 kept nothing else. So the second passes for a jar that has run. By reading, timers and sockets are alike.

**What was tried.** We took the first use that runs under this release for the only one. That refused the tester's change, and also the rollback in `SchemaHistoryTest.aJarThatRanBeforeUsesWereNotedCanBeRolledBackTo`, so it was undone.
The two cases leave the same history, byte for byte. A wrong admission ends with the earlier jar, while a refused rollback leaves no jar to go back to.

**A deploy can refuse it,** since restarts remain as the way back. It does so if the jar has a use that was never noted, and that may not follow one that was (`SchemaHistory.whyRestartsFor`). `check-app` says so too.
The cost is that a true return to a jar of 0.1.0's time across such a change needs restarts, unless that use has also run since.

**The tests.** `SchemaHistoryTest.aDeployBringsNoUseThatOnlyItsFingerprintExcuses`. `SchemaHistoryTest.butOneThatOnlySharesItsFingerprintIsRefused` compares those histories, and is expected to fail.
