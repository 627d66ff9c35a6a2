# Deleted objects kept their keys in the heap

**Fixed.**

**How it showed.** Short-lived objects each wrote 2,000 long keys and were deleted. Some 8,000 of them nearly filled a heap of 2 GB.

**Found by** an independent test under stress, at 965d927b.

**Cause.** `Section` kept its array of keys for the next batch without clearing it, and nothing was charged for any such array.

**Fix.** The keys are cleared, there and in `TurnRows` and `DeferredWrites`. An object's other lists also keep their largest size, so it is charged 64 bytes for each row of its largest batch.

**Cost.** An object that once wrote much in one batch is evicted sooner.

**Tests.** `TablesTest.aSealedSectionKeepsNoKey` and `FootprintsTest.aDeletedObjectIsChargedForTheArraysThatItsLargestBatchLeft`.
