# Decoded cells exhausted the heap

**Fixed.** A value that a cell keeps decoded is charged to its object.

**How it showed.** At 256 MB, 29 reads of objects that each had 250,000 tags of one letter killed a node.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Only the stored bytes were counted, and such a value takes over twenty times as much once it is decoded.

**Fix.** `Footprint` estimates the decoded value, so the object is evicted in time. A value that cannot be shared is no longer held at all.

**Test.** `UpgradeTest.aValueThatACellKeepsDecodedCountsTowardsItsObjectsMemory`. **Cost.** One more walk of a value when a cell decodes it, which has not been timed.

**Review.** Its script passed on real processes, and its test fails without the charge. In a rough measurement of ten shapes of value, the heap that one took was at most 1.3 times its estimate.
