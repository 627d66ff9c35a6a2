# A renamed cell that was named like a feed's part read as empty

**Fixed.** An object notes which feeds it has had, so a feed's parts can be told from the author's cells and maps.

**How it showed.** A constructor parsed its id, so the check at start saw none of its cells. A jar renamed the counter `page.revision`, and it started again from 0. Found by a review of the fix.

**Cause.** A feed stores `name.revision` and `name.recent` among the author's cells and maps, and may be dropped freely. So [the check as an object loads](043-a-renamed-cell-seemed-empty.md) passed over every name with those endings.
A first fix narrowed that to objects that had had some feed.

**Fix.** The first turn that changes an object stores a cell `name#feed` for each of its feeds. `StateNames` passes over a part only if its feed has that mark.
The two siblings also wait for another jar: a new feed whose part has the name of a stored cell, unless that cell is retired, and a new cell that has the name of a dropped feed's part.

**Data from earlier builds** has no marks. There a part counts as a feed's if that feed has published, or if it is still declared and the object has had a feed but has no mark yet.

**Tests.** `KeepingValuesTest.aRenamedCellDoesNotSeemEmptyAlthoughItIsNamedLikeAFeedsPart`, the same name with `BesideAFeed`, the two after that, and `UnmarkedFeedsTest`.

**Cost.** Each feed takes one more row in each object, and one more seek when it loads. Earlier builds ignore the row. If a jar drops a feed that an earlier build stored and that never published,
objects that have not changed since, and have an empty cell, wait until a jar retires `type/name.revision`. Nothing tells that row from a renamed counter.

**Not taken.** New names for the parts would have left the same doubt about the old rows, and changed the stored format too.

**A tester's attack on the latest fix.** On real nodes, six changes of jar dropped a feed, renamed a counter that was named like a part, and let a feed and a counter take each other's names, over objects that had changed, only published, done nothing or been deleted. Each read was right or got 503, and the earlier jar found every value; data from an earlier build was not tried.
