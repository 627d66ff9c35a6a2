# An object is shut because a feed that it has never used passes for a new one

**Closed by a rule: [a jar must name each feed that it gives up](../an-objects-catalog.md).** The wait is now intended. An earlier fix lost data, and was undone. The bug was caused by [the check for renamed feeds](a-renamed-feed-overwrote-paid-holds.md). Nothing is lost.

**How it showed.** Found by a tester of that fix. A type's constructor threw on the id `0`, so its objects were checked as they loaded. One had published to only one of two feeds, and its jar had since removed that one. On the new build it got 503.

**Cause.** A feed with no stored version counts as gained. The object waits until `app.retired` names the removed feed.

**What was tried.** A feed did not count as gained if the object had its mark, which every write leaves. That [let a renamed feed through](a-mark-hid-a-renamed-feed.md).
An object stores the same in both cases: a version of the feed that is gone, and only a mark of the other. So it waits in both.

**Test.** `RenamedFeedTest.anUnseenFeedThatHasPublishedMayGoOnlyIfItIsRetired`.
