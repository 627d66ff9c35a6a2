# Views that grew while they were watched exhausted a relay's heap

**Fixed.** A relay weighs its copy again as it folds changes into it.

**How it showed.** Pads were watched while they were empty, and then grew to 4 MB each. The node with the watchers, which had 256 MB of heap, died.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** A view was weighed only when it was fetched. What was folded into it was charged only while it was in the recent history.

**The fix.** The mirror encodes the whole view once it has taken in a quarter of its size. Since small changes may add much, it also does so at the first change after a second, or a second
for each megabyte. The copy then weighs twice that message, if that is more than before, and the bound on all views sends the largest feeds' watchers away. A view that has outgrown the largest message ends.

**The test.** `MirrorTest`, which also shows that a view that changes much and stays small stays light.

**The cost,** which we did not measure, is about one more encoding a second for each busy feed. What a binary copy holds and never shows is still not counted.

**Review.** The outside script passes. A second review showed that views which never change were counted far too low: 100,000 strings of one letter counted as an eighth of their memory,
and a whole message was not counted until a change came. The mirror now weighs the decoded view with `Footprint`, at each fetch and, for a JSON feed, whenever it weighs its message.
`MirrorTest` has these cases, from `aViewThatIsFetchedWeighsWhatItDecodesTo` on. They cost one more walk of the view, which we did not time.

**A burst of such views** was still let in by their encoded size, and all were decoded before the next sweep could act. The owner now sends the decoded weight with each view, and the relay counts that from the moment that it arrives
(`HeavyViewsTest`). It costs the owner one walk of each view that it sends, which we did not time, and it raised the link's version to 5.

**A tester's attack on the latest fix.** Three bursts of 150 watchers, each of another view of 150,000 one-letter strings, killed no node of 256 MB. All but four got 429, small views were still let in, and so was a large one afterwards.
