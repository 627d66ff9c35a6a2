# A refresh that fitted the heap got an error, and revoked tokens were admitted

The sparing of methods that this file describes has since given way to [reloading the application](../reloading-after-a-stop.md).

**Fixed.** It was caused by [the error for code under a `catch`](a-catch-shielded-a-greedy-authenticator.md), and no release had it.

**How it showed.** Found by a tester of that fix. A correct authenticator reloaded its revoked tokens under a `catch (Throwable)`, and kept the last list if that failed. Every refresh got an `OutOfMemoryError`, whether it streamed logs and kept under 1 MB, or buffered 70 MB of a heap of 384.

**Cause.** Growing allocations were taken for a buffer that would double once more. They may be garbage, or the last step.

**Fix.** That guess is a ground only for a stop. Code that is spared a stop gets the error for what it keeps and what it asks for.

**Test.** The case "fits" of `ApplicationLoaderTest.aCatchOfEverythingGetsAnErrorOnlyWhereTheHeapWouldRunOut` failed without the fix.

**Cost.** A builder that doubles without end under such a `catch` ends its node again. The case "append" of that test has become the expected failure `aCatchOfEverythingGetsAnErrorForABufferThatDoublesWithoutEnd`.

**A tester's attack, at aca0e3f2.** The streaming refresh was rerun on real processes and refused the revoked token, and the greedy authenticator under a counting catch still passed. The buffered refresh was not rerun. The case "append" was found honestly marked as an expected failure.
