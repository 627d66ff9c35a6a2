# Each object keeps a catalog of its names, and a jar says what became of those that it lacks

**Decision.** A jar must declare, retire or move each cell, map and feed that it finds. An object lists its names in the row that every load reads anyway, and waits for another jar if that rule is broken or a move is unfinished.

## The problem

- [A rollback read a cell that was out of date](bugs/a-rollback-hid-a-rename.md). A cell that has moved and one that was dropped give the same declarations and writes.
- [A rollback hid a rename that the check at start could not see](bugs/a-rollback-hid-an-unseen-rename.md), and orders were overwritten.
- The check for renames scanned the store at each load. In a profile of the sale, with about 1,900 loads a second, that was 30% of all turns' time.

## The design

Only the author knows whether a cell has moved, so the check at start now asks: `app.retired` or `app.moved`. Of any two jars that differ in a name, the later one has then given its word.
That made the history's notes of given-up state unnecessary.

A `Catalog` follows the object's `Life` in one row. It holds the names that were written, each name that fell behind because a jar without it wrote another, and each move that has taken effect.
It changes only when an instance first writes a name, so a busy object pays one comparison of keys for each name that it has yet to write. `RenameGuard` holds the rule.

An object without a catalog is new, or was stored by an earlier release. A shard that this release finds empty records so in its head (`CatalogCoverage`), and scans nothing from then on.

## The options

| option | verdict |
|---|---|
| refuse at start any jar that declares a moved name, even one that has run | Our first plan, not built. It misses the old nodes that are still running, and the types that the check cannot see, so objects need their own check anyway. After one canary, no other node could restart. And it would shut out the only jar that can copy an object which the move has left behind |
| record only which jar last checked the object | It saves the scan until the next upgrade, and says nothing of what is out of date |
| mark a name as behind, but not behind what | After a second rollback, a jar would wait because of a name that has nothing to do with the one that it lacks |
| keep the catalog in the row of schemas | An object of counters never reads that row, so its load would take two reads |
| demand a word for every lost name | Built first. `StaleViewsIT` showed that it refused a jar which only removed its last feed, where nothing can have moved |
| learn from the history of jars whether objects lack catalogs | The shard's own mark travels with every copy of the data, and the history does not |

Our first version counted a removal from an empty object as the instance's first write, stored no catalog for it, and then missed the real first write. We found that by reading. `DroppedCellTest` now has the story.

## What it gains by itself

Reads of the store by a load, which `LoadReadsTest` counts:

| object | at 2a26d29 | now |
|---|---|---|
| new, or deleted | 1 get, 2 scans | 1 get |
| with two cells and a map | 1 get, 5 scans | 1 get |

CPU of all turn threads, in milliseconds a second, from second 10 to 39 of `bench sale --nodes 3 --rate 600 --other-rate 100 --other-shows 2000 --watchers 0 --churn 0 --pages 5 --duration 40s`.
The runs alternated, and every answer was right.

| | first | second | third |
|---|---|---|---|
| 2a26d29 | 508 | 451 | 395 |
| with the catalogs | 385 | 451 | 359 |

The median fell by 15%, but the ranges overlap: the machine's load average was 50 to 80 on 32 cores. It was not measured at the sale's full rate.

## What it costs, and what it cannot do

- A new jar that lacks a name must say so, as must all later ones. Jars that have run are still admitted.
- An object's first change writes one more row: 6 bytes, and 2 more than the length of each name.
- In a shard that an earlier release has written to, an object is scanned at each load until it first changes, and that includes new objects. A migration that wrote every catalog could set the shard's mark.
- An object with a feed also reads its last writer as it loads, and scans twice while it has none. The first change of any object reads that cell too. It belongs in the same row.
- What fell behind before this release left no trace. And if an earlier release admitted the last jar of a move, a rollback to the jar with both names still believes the old one, until a jar that says `moved` has changed the object.
- A write counts as the copy of a cell. [A map needs more](bugs/a-moved-map-was-read-in-part.md).
