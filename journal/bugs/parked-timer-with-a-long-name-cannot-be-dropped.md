# A parked timer with a long name could not be dropped

**Fixed.**

**How it showed.** `parked --drop` refused the listed name of a timer whose name was a legal 700 bytes, all of which need escapes.

**Found by** an independent test of the core, at 965d927b.

**Cause.** `TimerId.visibleName` gives up to 6,144 characters, and `Inspector` took only 4,096.

**Fix.** It takes 64 Ki, which is also more than a quarantined request's path can have. It costs nothing.

**Test.** `UpgradeIT.aDropReachesTheOwnerOfARetiredTypeAndFailsIfNoSuchEventIsParked` now also sends the longest name, and fails without the fix.
