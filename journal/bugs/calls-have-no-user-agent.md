# Calls had no User-Agent

**Fixed.**

**How it showed.** A service that demands that header, as many public APIs do, refused a typed call with 403 for ever.

**Found by** an independent test of 2a26d29.

**Cause.** Nothing added it, and a typed call has no headers of its author's.

**Fix.** `CallHeaders` adds `User-Agent: Holdfast`, unless the author or a credential gives one. It costs 22 bytes a request.

**Test.** `WholeRequestsTest.aCallHasOneUserAgentWhichItsAuthorMayChoose` fails without the fix.
