# `holdfast cluster` could not bring back a restored cluster without n1

**Fixed.** The launcher asks the first node that it has started.

**How it showed.** Found by a tester of the operator's tools, on real processes. Once n1 of a restored cluster had been declared lost, every start exited with "no node answers". Nothing was lost.

**The cause.** The launcher left n1 out, and then asked n1's port whether the restore had finished.

**The test.** `ClusterCommandIT.soDoesOneThatWasRestored` was seen to fail without the fix. **The cost:** none.

**A tester's attack, at ea777e01.** The original case was run again on real processes and passed; nothing else was tried.
