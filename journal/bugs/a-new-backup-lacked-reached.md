# A new backup could lack the file `reached`

**Fixed.**

**Found by** seeds 842501066, 842501599 and 953501830 of `simulate --backups`.

**How it showed.** A reader said that `reached` was missing or damaged, though no file had been lost. A restore of the newest moment would have been refused.

**Cause.** Only the node that made the marker made that file. If that put failed, every node went on to upload.

**Fix.** No log is written before it. Each node that finds a backup with no log makes it. It cannot come before the marker, since a node gives a new volume nothing else until it has adopted that.

**Cost.** One listing when a node starts.

**Test.** `ReadBackStoriesTest.noLogIsWrittenBeforeTheFileThatNamesItsEnd`.
