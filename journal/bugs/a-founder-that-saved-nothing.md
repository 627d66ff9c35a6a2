# A founding node that died before it had saved anything counted as a lost disk

**Fixed.** A node's empty copies are trusted until one of its runs has been about to answer a peer (D3).

**How it showed.** A founder was killed in its first moments, and later one other disk was lost. The shard stayed shut, with its data safe on the third. The simulator's `Losses` had kept the storm away from that.

**Found by** a reading of what the documents admitted at fbaa771, as one of [the suspicions](suspicions.md).

**Cause.** Only a name's first run was believed to have nothing. A second run could not tell a disk that never held a shard from one that had lost it.

**Fix.** The coordinator notes with a name's first registration that it has not started. A run clears the note after its first checkpoint, and answers no peer before. Only the latest run can clear it.
After a rebuild no node that any disk knows of has the note. `Losses` no longer counts such a founder.

**Tests.** `FoundingStoriesTest`, and `JoiningTest.aNodeIsNewUntilItsLatestRunHasConfirmedItsStart`.

**Cost.** One more fresh read at each start, and one more write at a node's first, which waits for the coordinator. Registrations made by earlier builds count as started.

**Review.** The fix had a bug. The note lay beneath the node's registration, where the publisher takes every change for a node's. It failed on each new node's note, logged an error,
and published nothing for two seconds. The note now lies elsewhere (`JoiningTest.aNewNodePutsNothingButItsRegistrationAmongTheNodes`).
The seeds still keep the coordinator until every founder has saved something, so `RebuildStoriesTest.aFounderThatHasSavedNothingCostsNoWriteInARebuild` tells that story.
