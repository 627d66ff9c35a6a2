# A listing skipped an object

**Fixed.** An object is passed over only if one scan has seen all its rows.

**How it showed.** All that was left of the first report was its title, so we read the code for a way to get there. We cannot be sure that this is the same bug.
An object had rows in its inbox and an entry in a map. During a page, one turn removed the entry and set a cell. The object had state throughout, and was not listed.

**The cause.** An object's rows are ordered by kind, and bookkeeping lies between the kinds of state: cells, then the inbox, then maps. A scan that ended in the inbox had seen no cell, and the next began after the inbox.
Each scan shows one moment, but the store takes writes between them, so the second saw no map. One row of inbox was enough, if it was a scan's 128th.

**The fix.** A scan ends only between objects, or in one that it has listed (`PageScan`). It keeps no rows, so it needs no bound on memory. A worker now reads the page, and the turn only takes it through the gate.

**Wrong guesses.** We suspected the cursor, for ids that begin alike, but a name is stored after its length. We also read the write-back's merge of its layers, and found that a scan does show one moment.

**Not chosen.** Reading an object's kinds of state twice fails if the state moves twice. Listing every object that is in doubt would list deleted ones. A cursor that can leap within one snapshot
would spare the cost below, but needs a wider port to every store.

**The cost.** A page steps over all the bookkeeping that lies before an object's first row of state, such as one row for each sender to an object that has no cell. Those rows count towards the page's limit, so it overruns by one object at most.
We did not time it. Questions now wait for the worker in the clerk's queue and not in a mailbox, so a shard refuses the 65th that waits with 429.

**The test.** `ListerTest.anObjectWhoseStateMovesFromAMapToACellDuringAPageIsListed` failed in both its cases before the fix.

**Staged on real nodes.** Listings have since come to read a directory with one row for each object, which replaced `PageScan` and that test. So we staged the story on three nodes: 40 objects, each with 200 senders, moved their state between a cell and a map, and each node was killed once.
At 2a26d29, 279 of 2,615 listings lacked an object. Now none of 10,429 did.
