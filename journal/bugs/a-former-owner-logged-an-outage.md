# A former owner logged an outage of a provider that was well

**Fixed. Found in** the logs of the full sale, after a takeover.

**Cause.** The sale abandons two payments in a thousand. Once a node makes no more calls, the last ten seconds' hanging attempts time out with no answer between them, and 64 of those counted as an outage.

**Fix.** An attempt that began before the last answer does not count.

**Test.** `StallsTest.attemptsThatHungWhileOthersWereAnsweredAreNotLoggedAsAnOutage`.
