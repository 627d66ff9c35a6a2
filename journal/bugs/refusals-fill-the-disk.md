# A stranger fills the disk with kept refusals

**It costs time, but no saved write, and every node starts again once it has room.** We changed nothing. The nodes stay down until an operator makes that room.

**What we tried.** Three real nodes each had a small file system with 8 MB free. A stranger sent keyed requests that a handler answered with 404, while an honest client counted with keyed writes.
After about 26,000 refusals all three had stopped. We restarted them with 0, 4, 12 and 16 MB more in turn, with the attack still on. They either refused to start and said why, or served until they were full again.
With room, all three came back on their own disks, with nothing set aside. Each of the 406 honest writes was there, and a repeat of its key gave the first answer.

**Why a refusal is still kept.** A refusal that was not kept could succeed when it is repeated, after the client was told that it was final. And any route that writes lets a stranger do the same, so dropping refusals would not close the door.
A key lasts an hour, which bounds what refusals can take at a given rate. That rate must be limited in front of the cluster, as [security.md](../../docs/security.md) says.

**Not tried.** A node could refuse clients' writes while its disk is nearly full, and so stay up for reads and timers. Each owner would have to know of its followers' disks.
