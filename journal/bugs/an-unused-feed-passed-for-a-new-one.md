# An object was shut because a feed that it had never used passed for a new one

**Fixed.** It was caused by [the check for renamed feeds](a-renamed-feed-overwrote-paid-holds.md), and no release had it. Nothing was lost.

**How it showed.** Found by a tester of that fix. A type's constructor threw on the id `0`, so its objects were checked as they loaded. One had published to only one of two feeds, and its jar had since removed that one. On the new build it got 503.

**Cause.** A feed with no stored version counted as gained.

**Fix.** It does not if the object has that feed's mark, which every write leaves.

**Test.** `RenamedFeedTest.butNotIfItHadThatFeedAlreadyThoughItNeverPublishedToIt` failed without the fix.

**Cost.** An object that was last written by a build from before the marks can still wait so, until `app.retired` names the removed feed.
