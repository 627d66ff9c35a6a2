# A waiting call's deadline was reported late

**Narrowed. Found by** reading, when [deadlines](../the-http-api.md) were built.

**Cause.** A deadline was noticed only where an attempt would begin. A call that waited for a slot behind attempts that hang, or for a connection, learned of it up to a time-out late, or later still in a long line.

**Fix.** Once a second the calls' thread already went through its waiting calls. It now ends those that are overdue, and recalls the attempts that lack a connection if one of them is (`Attempts.tryExpire`). Neither has an attempt under way, so no answer is passed. A deadline is then up to two seconds late.

**What is left.** A call that waits on disk, because its kind's memory is full, is not looked at until it is read.

**Cost.** New calls are gone through each second too, while any wait.

**Tests.** `DeadlinesTest.aCallThatWaitsForASlotExpiresInTime` and `soDoesOneThatWaitsForAConnection` fail without the fix.
