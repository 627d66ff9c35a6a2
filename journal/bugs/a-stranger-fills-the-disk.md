# A stranger can fill the disk with refusals

**This is open. It costs time, and no saved write.** We changed no code. There is no limit for each caller, so [one belongs in front](../../docs/security.md).

**What we tried.** Three real nodes each had 60 MB of disk to spare. A stranger sent requests under new keys, whose handler repeated 14 kB of the query in a 404. Such a refusal is kept for an hour.
After 3,717 of them, all three nodes stopped with "its disk has failed", since every copy fills at once. Started again on the full disks, they stopped again.

Once room was made, they started and the cluster was whole. None set its store aside, and the counts of an honest client had all 679 of its acknowledged writes. This was one run, by hand.

**A second run.** Three real nodes each had a small file system with 8 MB free. A stranger sent keyed requests that a handler answered with 404, while an honest client counted with keyed writes.
After about 26,000 refusals all three had stopped. We restarted them with 0, 4, 12 and 16 MB more in turn, with the attack still on. They either refused to start and said why, or served until they were full again.
With room, all three came back on their own disks, with nothing set aside. Each of the 406 honest writes was there, and a repeat of its key gave the first answer.

**Why a refusal is still kept.** A refusal that was not kept could succeed when it is repeated, after the client was told that it was final. And any route that writes lets a stranger do the same, so dropping refusals would not close the door.
A key lasts an hour, which bounds what refusals can take at a given rate. That rate must be limited in front of the cluster, as [security.md](../../docs/security.md) says.

**Not tried.** A node could refuse clients' writes while its disk is nearly full, and so stay up for reads and timers. Each owner would have to know of its followers' disks.

**Test.** `UncontainedTest.whatTheRefusalsOfOneStrangerTakeOnDiskIsBounded` is expected to fail. It shows that all of 10,000 refusals are kept, and does not fill a disk.
