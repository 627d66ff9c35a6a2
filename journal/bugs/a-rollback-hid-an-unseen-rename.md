# A rollback hid a rename that the check at start could not see, and data was overwritten

**Fixed, by [the objects' catalogs](../an-objects-catalog.md).** Confirmed data was lost, with no fault.

**How it was found again.** Only the title was known. The first reproduction and its fix were lost, so we cannot be sure that ours is the same. We found two stories that fit it.
In both, a shop numbers its orders by a counter or by a feed's version, and its constructor throws on the id `0`.

| jars, in order | orders before | and after one more |
|---|---|---|
| `old` and `new`; a rollback to `old` alone; `new` alone | ann, bob, bob | ann, **eve**, bob |
| `old` and `new`; `new` alone; a rollback to both | ann, bob | ann, **eve** |

**Cause.** An object suspected a rename only while one of its jar's names was empty. Once a jar had written both names, neither was, however far one had fallen behind.

**Fix.** An object waits if it holds an unchecked name that its jar has not declared, retired or moved, whatever else is empty.

**A wrong guess.** We first meant only to count a name that has fallen behind as empty. That mends the first story. In the second, the jar that does the damage declares both names,
exactly like the jar that must be let in to make a copy. So the jar that has to be stopped is the one before it, which dropped `old` without a word.

**Tests.** `UnseenRenameTest` tells both stories with a counter and with a feed. All four overwrote an order at 2a26d29.

**Cost.** If the check at start cannot see a type's names, then after a rollback an object waits if it holds a cell of the newer jar. Before, it waited only if it also had an empty one.

**Staged on real nodes.** We ran all four stories on three nodes, which were killed for each change of jar. 2a26d29 overwrote a confirmed order in each. Now each shop has exactly its confirmed orders, and the others got 503.
