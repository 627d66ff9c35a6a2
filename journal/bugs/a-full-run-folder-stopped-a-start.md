# A node could not start while its run folder was full

**Fixed.** A run makes its mark in the room of the old one. If it gets no room, it runs without a mark, and says so in its log.

**How it showed.** Found by a tester of [the fix that caused it](a-woken-run-put-its-mark-back.md), on real processes. Something else kept `/dev/shm` full, and each node that was restarted stopped with status 70.

**Cause.** Each run needs a file of its own, and so a page. The old file's page was not given back, because the new run had mapped it to read it.

**Fix.** Reading a mark keeps nothing mapped, so deleting the old file frees its page. A paused run may still hold that page, or another program may take it first.
The run then has no mark, which is safe because the old one is gone: the next start finds what it would after a reboot. It does not try again later. If the old mark cannot be deleted, the node stops.

**Tried first.** The new file was made under another name, and then renamed. That kept the old mark through a failed start, but the node still needed a free page. A kill could also leave a `next*.tmp`, which nothing removed before a reboot. No such file is made any more.

**Tests.** `FullRunFolderTest` runs processes on a full tmpfs, and is skipped for a user who may not mount one. Two of its cases fail without the fix. The third shows that a start which ends before its first mark leaves the old one.
The tester's case now passes, with a mark after each start. [The model of the mark](../../spec/README.md#the-mark) has runs without one.

**Cost.** After a run without a mark, a restart costs what a reboot does, and an old copy of the disk is known only by D9. No format changes.

**A member of the coordinator** keeps its file from run to run, but stopped with "No space left on device" if it had none yet. It now runs without a mark too (`FullRunFolderTest.aNewMemberOfTheCoordinatorServesWithoutAMark`).

**A tester's attack, at 8d07ee8.** With the run folder full and six clients running, the tester killed all nodes twice, made two nodes run without a mark, and brought one of those back on an old disk beside a stale peer. Every node started, the two stale disks answered nothing in 14 s, and none of 6,857 confirmed writes was lost.
