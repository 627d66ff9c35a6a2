# A paused owner's successor granted holds that it could not charge

**Found by** the full sale with a paused owner, and then an independent trace of it at a fortieth of the rate.

**How it showed.** An owner was paused for 15 s. Its successor granted 7,516 holds, and 4,251 expired, though the provider approved all that reached it.

**Cause.** The frozen process kept 233 of the provider's 300 connections. The successor's charges queued in its pool, where admission could not hear of them.

**Fix.** They [wait in `Slots`](../calls-wait-in-one-place.md), and rule A7 refuses an object's writes while its new calls would wait over half a second for a connection to a service that is answering. Its reads, and repeats of answered requests, go on.

**What failed.** That alone left 128 of 1,134 holds to expire, in a run that left the successor 43 connections. About 700 buyers, most of whom had waited for the takeover, were granted before the first answer could set a pace.
So a new owner that inherited 64 calls or more, and had been denied a connection, added only as many again until one was answered. And while an object is behind, its kind's untried backlog gets one connection.
To apply that bound before any denial refused buyers after every takeover of a busy show. Without that, a crowd that came before the first denial was granted whole, and 54 holds of one small sale expired uncharged.

**The crowd now waits.** For two seconds such an owner makes 64 calls, and two more for each that is written to a connection (`SlowStart`). Further writes wait for up to half a second, and are refused once a connection is denied.
`Pacing` also gives each object a number of calls, where it gave a yes or no that a crowd could pass whole between two reviews. The small sale was not run again.

**What is left.** A service that takes over half a second to deny a connection still lets the crowd through.

**Cost.** Until the old owner wakes or dies, the show grants only what the remaining connections carry. Its other writes, such as releases, get 429 at times too. After a takeover during an outage, writes and the reads behind them can wait half a second.

**Tests.** `FewConnectionsTest.anObjectTakesOnOnlyWhatItsConnectionsCarryUntilThereAreMore`, `aNewOwnerGrantsNoCrowdBeforeItHasBeenDeniedAConnection`, `aCrowdThatComesAsItsObjectCatchesUpGetsOnlyTheRoomThatThereIs`, `aNewOwnerThatIsShortOfConnectionsGrantsNoCrowdBeforeAnAnswer`, `aBurstKeepsItsPlaceAndItsObjectAnswersReadsMeanwhile` and `nothingIsRefusedWhileTheServiceIsDown`.
