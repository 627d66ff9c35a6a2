# Nothing was stopped within `flatMap`, so one request ended a node

The sparing of methods that this file describes has since given way to [reloading the application](../reloading-after-a-stop.md).

**Mended.** Closing a stream spares no method from a stop, be it the application's or the JDK's.

**How it showed.** An authenticator made an array of the size that a token named, within `Stream.flatMap`. One request to each of three nodes ended all three. Nothing was lost.

**Found by** a tester of [the fix that caused it](stopped-half-way.md), on real processes at d6ab838. fd075b4 answered 500.

**Cause.** That fix spared every method of the JDK's that catches `Throwable`. `flatMap` does, but only to close the inner stream.

**Fix.** `FragileMethods` applies its exception for streams to the JDK's methods too.

**Test.** `ApplicationLoaderTest.codeWithinAFlatMapIsStillStopped`.

**Cost.** A stream that a stop passes stays open until it is collected.
