# A paused owner's successor granted holds that it could not charge

**Found by** the full sale with a paused owner, and then an independent trace of it at a fortieth of the rate.

**How it showed.** An owner was paused for 15 s. Its successor granted 7,516 holds, and 4,251 expired, though the provider approved all that reached it.

**Cause.** The frozen process kept 233 of the provider's 300 connections. The successor's charges queued in its pool, where admission could not hear of them.

**Fix.** They [wait in `Slots`](../calls-wait-in-one-place.md), and rule A7 refuses an object's writes while its new calls would wait over half a second for a connection to a service that is answering. Its reads, and repeats of answered requests, go on.

**What failed.** That alone left 128 of 1,134 holds to expire, in a run that left the successor 43 connections. About 700 buyers, most of whom had waited for the takeover, were granted before the first answer could set a pace.
So a new owner that inherits 64 calls or more, and has been denied a connection, adds only as many again until one is answered, or for two seconds (`SlowStart`). And while an object is behind, its kind's untried backlog gets one connection.
To apply that bound before any denial passed too, but refused buyers after every takeover of a busy show, with or without a cap. Two of `BacklogStoriesTest`'s stories forbid that.

**What is left.** A crowd that comes before the first denial is granted whole. Its charges go first, and further holds are refused meanwhile, but some expire if the connections cannot carry them within the hold's time.
`aNewOwnerGrantsNoCrowdBeforeItHasBeenDeniedAConnection` shows that, and is expected to fail. Untried: have the crowd wait while the first connections open.

**Cost.** Until the old owner wakes or dies, the show grants only what the remaining connections carry. Its other writes, such as releases, get 429 at times too.

**Tests.** `FewConnectionsTest.anObjectTakesOnOnlyWhatItsConnectionsCarryUntilThereAreMore`, `aNewOwnerThatIsShortOfConnectionsGrantsNoCrowdBeforeAnAnswer`, `aBurstKeepsItsPlaceAndItsObjectAnswersReadsMeanwhile` and `nothingIsRefusedWhileTheServiceIsDown`.
