# Another build's changes led listeners through views that never were

**Fixed.** A relay whose code is not the owner's sends a JSON feed's watchers the whole view, unless they are only one change behind it. It shows no change of which it would have to leave a component out.

**How it showed.** A review of [008](008-changes-across-stamps.md) mixed writes, withdrawals, upgrades and lost pushes at random, and judged every step of every listener. The owner's jar showed "b" as "B".
A listener on the older jar was sent "b" and then "erase", and so held "b" at a version where the view was "B".

**The cause.** Such a relay tried the changes on its copy, and showed them if they ended at the owner's view. That says nothing of the steps between, and a JSON feed's listener is given each of them.
A binary message leads straight to its end, so binary feeds, such as Larkfield's, keep the saving.

**The tests.** `RandomFeedsTest`, `StaleCopiesTest.norDoesItShowAJsonFeedsChangesThatPassThroughAnotherView`, and `OtherSchemasTest.soDoesOneThatHasAComponentWhichTheRelayWouldLeaveOut`.
`suchARelayFetchesALargeViewOnlyOnceASecond` required the saving of a JSON feed. It now requires it of a binary one, and the same bound on fetches of both.

**The cost,** which we did not measure. During a rolling upgrade, each watcher of a busy JSON feed on such a relay gets whole views, at up to a megabyte a second or one view a second.

**Review.** We read it for a false step in a history that spans several fetches, and found none, since each fetch checks its own. The changed test keeps its bounds on fetches and on progress for both kinds of feed.
