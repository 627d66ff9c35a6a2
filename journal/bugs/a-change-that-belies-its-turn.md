# A change that does not match its turn leaves views wrong

**Open.** A reviewer listed it from the documents.

**How it shows.** A turn adds two votes and publishes one. Other nodes fold that change into their copies, so watchers and reads from a view are one short until the view is next fetched whole. Nothing notices.

**Cause.** An author writes each change twice: in the turn, and as the feed's `apply`. Only the object's own view says whether they agree. The runtime sees writes as bytes, and a turn that publishes may rightly write anything.

**An attempt** (b6093fdb). The owner made the whole view for each probe that followed a change. That ended the wrong read in the test below.
But a view may have 8 MiB, and fetches are paced, so a crowd's reads ran as turns again after a write: two stories of `ViewReadStoriesTest` failed. Views exist to spare a busy object just that.

**Why no cheaper check ends it.** Any one version may be the wrong one, and the next change may hide it again. So a check that skips a version which is shown can be passed by a wrong answer. A check every so often would only shorten it, and is not built.

**Tests.** `ViewReadsTest.aChangeThatDoesNotMatchItsTurnMakesNoReadStale` and `StaleCopiesTest.aChangeThatDoesNotMatchItsTurnGivesNoWatcherAWrongView` are expected to fail.
