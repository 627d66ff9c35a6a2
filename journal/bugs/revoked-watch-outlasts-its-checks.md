# A whole URL as the target defeated later checks

**Found by** an independent test of the guards. A watch of `http://x/private/...` outlived its token.

**Cause.** The first check saw the path, and later ones the target as it was sent.

**Fix.** `WatchRequest` copies what the exchange gave the first check, and parses nothing itself.

**Cost.** None.

**Test.** `AuthenticationTest#laterChecksKeepTheTargetAndHeadersOfTheFirst`.
