# A large turn failed only while somebody watched

**Fixed.** Nothing was lost, since the turn was undone and its client got 500.

**How it showed.** Found by a tester of the clients. A turn that stored nothing and published 45,000 changes of 100 bytes got 200. With one watcher of a view of over 64 KiB, it got 500 for writing over 4 MiB.

**Cause.** `RecentChanges` stores a watched feed's small changes among the turn's own writes, so that a new owner can spare the watchers a whole view.

**Fix.** Only a turn's first 1,024 changes are stored. Any may be missing, so nothing else had to change.

**Tests.** `LargeFeedsTest.aWatcherDoesNotMakeALongTurnTooLarge`, and `FeedsTest.aLongTurnStoresOnlySomeChangesAndATakeoverStillBringsItsWatcherAll`.

**Cost.** A watcher that has missed such a turn gets the whole view.

**The rest.** Those 1,024 could take about 160 kB of the turn's room. They now wait in memory for the runtime's own turn at the end of the batch, as the last few always did (`LargeFeedsTest.aTurnThatFitsAloneFitsWhileItIsWatched`).

**A tester's attack, at e0f3fb00.** The first case was rerun and got 200. Three writers then made 2,775 turns of 1 to 3,000 changes, many at the edges of 64 and 1,024, beside turns that threw, through ten kills, stops and pauses of the owner. Every message to six watchers of a 70 kB view matched the history of 1.7 million changes, and each reached the last version.
