# Changing the admin token ended a running backup

**Found by** an independent test of the operator's tools, at a52e3ee6. After the three documented steps, a backup that was under way got 401 eight times and gave up.

**Cause.** A command read `admin.token` once.

**Fix.** It reads the file for each request, by the same code as a node (`AdminTokens`). That costs one small read.

**Test.** `HttpTest.aLongCommandFollowsAChangeOfTheToken`, in `cli`.
