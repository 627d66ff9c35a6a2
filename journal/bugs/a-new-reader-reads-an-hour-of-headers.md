# A node that takes over reading the backup back starts from the bases

**Open.** No fix was tried. The lag reads too high meanwhile, so it errs on the safe side.

**Found by** [counting the reader's requests](../reading-the-backup-back.md).

**Cause.** It believes only what it has read, so it gets the header of every file that no base covers yet. That is up to an hour's.

**What would end it.** A file in which the reader saves what it knows. That is a new format.

**Test.** `ReadBackStoriesTest.aNodeThatTakesTheReadingOver…` is expected to fail.
