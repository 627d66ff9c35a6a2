# A stop skipped a thread-safe authenticator's `catch`, and revoked tokens were admitted

The sparing of methods that this file describes has since given way to [reloading the application](../reloading-after-a-stop.md).

**Mended,** and [once more](a-catch-in-another-method-was-skipped.md) after that.

**How it showed.** An authenticator cleared its "refreshing" flag after a `catch (Throwable)`. One download of its list stalled for 36 s, and it never refreshed again. A token that was revoked afterwards got 200 at that node, which stayed ready.

**Found by** a tester of [the fix that caused it](stopped-half-way.md), on real processes at d6ab838. fd075b4 did not have it.

**Cause.** That fix made a stop pass every `catch`, so that it looks like a pause that never ends. Such a pause is not harmless to code that counts on every call ending.

**Fix.** A method that catches `Throwable` or `Error`, and afterwards sets a field or uses a concurrent object, was spared (`FragileMethods`). We first spared every such `catch`, which let a loop that swallows the stop spin for ever.

**Test.** The case `caught` of `ApplicationLoaderTest.codeThatHoldsALockIsNotStoppedHalfWay`, which used to demand the stop.

**Cost.** Such a method cannot be stopped if it spins or hoards. A flag that is cleared with no `finally` and no such `catch` still stays set after a stop, as it does after any `Error`. [The first file](stopped-half-way.md) says what is open.
