# A `catch` in a method of its own was still skipped

The sparing of methods that this file describes has since given way to [reloading the application](../reloading-after-a-stop.md).

**Mended.** Every method that catches `Throwable` or `Error` is spared, unless it loops back after the `catch` and gives nothing back itself.

**How it showed.** It was [the case of the skipped `catch`](a-skipped-catch-admitted-revoked-tokens.md), with either the `catch` or the clearing of the flag moved into a method of its own. Revoked tokens were admitted in two runs of two, in each form.

**Found by** a tester of that mend, on real processes at 8f615c0. fd075b4 did not have it.

**Cause.** The mend looked for the `catch` and for what is given back in the same method.

**Fix.** `FragileMethods` no longer asks what follows a `catch`, unless it is in a loop.

**Test.** The case `caughtBelow` of `ApplicationLoaderTest.codeThatHoldsALockIsNotStoppedHalfWay`.

**Cost.** Still less code can be stopped if it spins or hoards. [The first file](stopped-half-way.md) says what that leaves open.
