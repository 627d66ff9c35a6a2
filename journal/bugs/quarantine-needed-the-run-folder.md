# Quarantine needed the run folder

**Fixed.** The note by which a node tells its next run that its heap ran out is now the file `out-of-memory` in its data folder.

**How it showed.** The documents admitted it. A node in a new container, or on a rebooted machine, has an empty run folder. It never said how it had died, so a timer that exhausted the heap killed owners for ever.

**Found by** a reading of what the documents admitted at fbaa771, as one of [the suspicions](suspicions.md).

**The cause.** The note was kept in the run folder, which is meant to be lost at a reboot.

**The test.** `FullHeapIT.aNodeSaysThatItsHeapRanOutThoughItHasLostItsRunFolder`.

**The cost.** A copy of a data folder that was taken between such a death and the restart reports one death too many when it is restored. A death just before the upgrade to this build is not counted.
