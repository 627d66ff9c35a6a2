# A secret in a destination's URL changed only with a restart

**Fixed** for the path, which is where a webhook has its token. It was on the list of the commands' limits. A URL may have no user or query, and another server still takes a restart.

**Cause.** The transport took each URL apart once, so a reload refused any change of one.

**Fix.** Each attempt takes the base path from the newest load, also on a connection that is open. Calls under way move to the new path with their keys, as they would after a restart.

**Tests.** `ReloaderTest.aSecretMayChangeADestinationsPathButNotItsServer` and `HttpCallsTest.anOpenConnectionTakesItsDestinationsNewestPath`.

**Cost.** A look-up for each attempt, which we did not measure.
