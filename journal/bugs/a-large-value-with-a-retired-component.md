# A large value with a retired component cannot be overwritten

**Open.** The write gets 500 and changes nothing, so no data is lost.

**How it shows.** A cell holds 3 MiB, and a jar retires one of its components. Each `set` of a value as large then fails, as does a turn that removes more than 4 MiB of such entries from a map.

**Cause.** [The old value is copied](040-a-retired-component-was-gone.md) in the same entry as the write, and an entry has at most 4 MiB.

**Way round.** Clear the cell in one turn and set it in the next, or change fewer entries in a turn.

**Not fixed, because** the copy would need an entry of its own before the turn's, or a kind of write that moves a row, which every replica must fold. Neither was tried.
Leaving the copy out would lose the component.

**Test.** `RollbackTest.aLargeValueCanStillBeOverwrittenOnceItsComponentIsRetired`, which is expected to fail.
