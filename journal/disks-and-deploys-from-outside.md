# The fixes to full disks and to deploys, tried from outside

An independent tester read those fixes, and ran real nodes on small disks in memory. No run lost a confirmed write or read a stale one.

## Found

| what | runs | script |
|---|---|---|
| With 25 MB left on the disks, every read of a shard got 503. It was new. | 2 of 2 with writers, and 1 of 1 without. c623e1b5 passed with writers. We did not trace the run without. | `mended/full-disks-shut-a-shards-reads.py` |
| After a pause of another node, a spared disk filled itself, and stayed full though all was deleted. | 1 of 1 with the default grace, and 1 of 3 with 8 s. It passed without a pause, and after the fix. | `mended/a-called-back-disk-never-recovers.py` |
| Beside owners of 2d95dd09, a refused snapshot stayed stuck once there was room. | Once. With all nodes upgraded it healed in 13 s. | `mended/the-release-never-hears-a-refusal.py` |
| Changes through the views of `System.getProperties()`, or to the table given to `setProperties`, are dropped. 2d95dd09 keeps them. | 2 of 2, with two jars. The control passed. | `mended/a-jars-changes-to-its-properties-are-dropped.py` |
| A deployed jar's static formats and clocks keep the last jar's locale and zone until a restart. | 2 of 2. The control passed. | `mended/a-deployed-jar-inherits-its-forerunners-locale.py` |
| Of two failing jars that are deployed without traffic, the second goes back to the first, and `status` is well. | 3 of 3. One such jar alone went back. | `mended/a-second-bad-jar-goes-back-to-the-first.py` |

By reading, `OwnProperties` wraps no view, the JDK's own code sees the old load's `Place` while the new one initializes, and `failedLate` settles on a jar that was never proved.

## What held

`faults/outside/rooms/tides.py` fills and empties rooms beside a disk of 700 MB, under kills, stops, pauses and cuts, and checks every answer.
After the fixes it passed with three nodes, and with four in the middle of an upgrade from 2d95dd09. That was 7,110 confirmed lines, and no node stopped by itself.
A serving jar kept its timers, pools, properties and zone through two refused jars, which left no thread behind.

## The changed tests

None that we read asserts less. The outside hunt for `trust-old-disk` now has a storm of three chosen faults, so it no longer shows that the usual storm catches that plant from outside.
`ShortageSimulationTest` has disks that are full or not by decree, and frees them all at its end. So it cannot see a node that fills its own disk or cannot free it.

## Not tried

- A restore onto small disks, or one whose owners change.
- Moves that are called off, but for what the run with four nodes brought about by chance.
- A takeover on full disks with a tail of over 16 MB, and the deletion of retired tables beside an export.
- A spared voter after two thirds of the data are deleted. By reading it stays out, since a snapshot is weighed against its own, smaller copy.
