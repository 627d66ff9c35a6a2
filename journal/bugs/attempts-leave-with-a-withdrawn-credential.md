# Attempts left with a withdrawn credential

**How it showed.** An independent test of calls replaced a token while a service took no connections. Twenty attempts left with the old token six seconds later.

**Cause.** An attempt was given its credential before it waited for a connection.

**Fix.** `Call.mayLeave` takes it directly before the write, where all else about the attempt is decided. It costs nothing.

**Test.** `WholeRequestsTest.anAttemptThatWaitedForAConnectionDoesNotLeaveWithAWithdrawnCredential`.
