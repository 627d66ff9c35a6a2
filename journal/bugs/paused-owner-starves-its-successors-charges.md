# A paused owner's successor granted holds that it could not charge

**Found by** the full sale with a paused owner, and then an independent trace of it at a fortieth of the rate.

**How it showed.** An owner was paused for 15 s. Its successor granted 7,516 holds, and 4,251 expired, though the provider approved all that reached it.

**Cause.** The frozen process kept 233 of the provider's 300 connections. The successor's charges queued in its pool, where admission could not hear of them.

**Fix.** They [wait in `Slots`](../calls-wait-in-one-place.md), and rule A6 refuses an object's writes while its new calls would wait over half a second for a connection to a service that is answering. Its reads, and repeats of answered requests, go on.

**Cost.** Until the old owner wakes or dies, the show grants only what the remaining connections carry. Its other writes, such as releases, get 429 at times too.

**Tests.** `FewConnectionsTest.anObjectTakesOnOnlyWhatItsConnectionsCarryUntilThereAreMore`, `aBurstKeepsItsPlaceAndItsObjectAnswersReadsMeanwhile` and `nothingIsRefusedWhileTheServiceIsDown`.
