# A stranger can fill the disk with refusals

**It costs time, and no saved write.** We changed no code. There is no limit for each caller, so [one belongs in front](../../docs/security.md).

**What we tried.** Three real nodes each had 60 MB of disk to spare. A stranger sent requests under new keys, whose handler repeated 14 kB of the query in a 404. Such a refusal is kept for an hour.
After 3,717 of them, all three nodes stopped with "its disk has failed", since every copy fills at once. Started again on the full disks, they stopped again.

Once room was made, they started and the cluster was whole. None set its store aside, and the counts of an honest client had all 679 of its acknowledged writes. This was one run, by hand, and no test repeats it.
