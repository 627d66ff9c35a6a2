# A few constructors that read much got other objects refused

**Fixed.**

**How it showed.** Two dozen busy ledgers added up 8 MB each in their constructors. On heaps of 256 MB, half of all requests to tiny objects got 429.

**Found by** an independent test of the object engine, at 965d927b.

**Cause.** An instance is charged for all that its constructor read, since nobody can tell what it keeps. Four busy ones took the room that loading any object needs.

**Fix.** An object whose large instance would leave no room to load another drops that instance, and its cache, as its batch ends (`Admission.lacksRoomForInstance`).

**Not chosen.** Ignoring the estimate, since a constructor may well keep all that it reads.

**Cost.** Objects that do not fit run their constructors for each batch, where they and their neighbours used to be refused.

**Test.** `FootprintsTest.busyObjectsWithCostlyConstructorsLeaveRoomToLoadASmallOne`.

## Objects that woke

At 55b194d8, 4 of 77 requests to tiny objects still got 429. A build that listed all charges at each refusal showed four ledgers with 8 MB each, all charged as a request arrived.
An idle object is charged nothing, so many kept their instances. Each that woke was charged its last known size, whether or not that fitted, until its batch ended and it dropped the instance.

Now only the end of a batch charges for an instance that lacks room, and by then it is gone (`Admission.expectBusyBytes`). The cost is that such an instance counts only against the node's cache while that batch lasts.

**Test.** `FootprintsTest.andSoDoIdleOnesThatAllWakeAtOnce`. In two runs on real nodes, none of 160 requests to tiny objects was refused, nor any of 10,355 to the ledgers.
