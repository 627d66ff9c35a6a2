# A large value with a retired component could not be overwritten

**Fixed.** If a turn has no room for its copies, it is undone, a turn of the runtime's own saves an entry's worth of them, and it runs again (`RetiredCopies`).

**How it showed.** Found by a review of the fix for 040. A cell held 3 MiB, and a jar retired one of its components. Each `set` of a value as large then got 500, as did a turn that removed more than 4 MiB of such entries from a map.

**Cause.** [The old value was copied](040-a-retired-component-was-gone.md) in the same entry as the write, and an entry has at most 4 MiB.

**Why the fix is safe.** A log survives as a prefix, so a turn is never saved without its copies. They can be saved without the turn: the value is then in both places, and the next attempt finds its copy and makes no second one.
No turn makes more than one entry, and the event goes back to the head of its mailbox. So each step meets the same bounds on memory as any turn: a timer, or an answer, waits for room, and a request gets 429 and goes on from there when it is repeated.

**Tried first, and undone.** Copies that did not fit were logged with the turn, in entries of their own, up to 16 MiB. That lost nothing, but a turn held some 45 MB, and the budgets leave room for one entry. Found by a tester of that fix:
when 24 objects each removed five such entries of 3 MB, three nodes with heaps of 256 MB died seven times in 90 s. One still died after it was undone, which had [another cause](evicted-objects-waited-for-a-worker.md).

**Tests.** `RollbackTest.aLargeValueCanStillBeOverwrittenOnceItsComponentIsRetired` and the four after it fail without the fix. They cover a full log, a takeover after each entry, the order of timers, and a handler that catches the failure.
`aTurnWhoseOwnWritesAreTooLargeStillFails` shows that the attempts end. In the tester's case all 24 requests now succeed, every copy is there once, and no node dies.
So it was with 36 objects and heaps of 512 MB, and with 40 whose timers did the removing, at 256 MB, while a node was killed.

**The fix caused a bug,** which is mended: [a request's copies outran the disk's reserve](retired-copies-outran-the-reserve.md).

A timer's copies could also [fill a short disk](timers-filled-a-short-disk.md), which is mended too.

**A turn that had cleared the copy's place** in `name#retired` got 500, since that copy could not be saved without the turn. It is now saved at the next place that was free all along, where the next attempt finds it (`aTurnMayClearTheOldCopyAndThenOverwriteALargeValue`).
Always using that place would be simpler, but would move small copies away from where programs look.
A turn that cleared that place too, after its write, still got 500. A turn can write only to places that its object declares, so the search now goes on to the first free one that it does not, and the copy is saved at the first that the turn has left alone (`aCopyIsNotSavedWhereItsTurnWouldThenClearIt`).
That costs an object which declares such places one more read for each copy. Always taking the undeclared place would hide large copies from the programs that look for them.

**Cost.** No format changes. The handler and the constructor run once more for each entry of copies, and read again what they had read, so the work grows with the square of what one turn removes.
A turn that fails in the end can leave a copy of a value that is still live. Two old values of one place that are equal byte for byte are kept once.

**Not taken.** A kind of write that moves a row would depend on what it replaces, which no change in the log may. Leaving the copy out would lose the component.

**A tester's attack, at 8f615c05.** The tester reran the tester's case once; the requests got 429 or 503, 226 MB were left at the lowest, and no node stopped.
