# A renamed cell that was named like a feed's part read as empty

**Fixed for objects that have never had a feed. Open for the others.**

**How it showed.** A constructor parsed its id, so the check at start saw none of its cells. A jar renamed the counter `page.revision`, and it started again from 0.

**Cause.** A feed stores `name.revision` and `name.recent` among the author's cells and maps, and may be dropped freely. So [the check as an object loads](043-a-renamed-cell-seemed-empty.md) passed over every name with those endings.

**Fix.** It passes over a declared name only if a feed declared it, and a stored one only if the object has had a feed.

**What is left.** In an object that has had a feed, a rename of such a cell or map goes unnoticed if the check at start cannot see it either. The data stays under its old name.
The rows do not say whose they are. Treating a feed's parts as ordinary cells would make such objects wait whenever a feed is dropped or rolled back, and moving them would change the stored format.

**Tests.** `KeepingValuesTest.aRenamedCellDoesNotSeemEmptyAlthoughItIsNamedLikeAFeedsPart`, and the same name with `BesideAFeed`, which is expected to fail.
