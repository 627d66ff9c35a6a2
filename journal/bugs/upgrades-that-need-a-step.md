# Upgrades from 0.1.0 and earlier that need a step

**Open.** A review of the documents at 2d95dd09 listed them. [The changelog](../../CHANGELOG.md#2d95dd09) gives the steps.

| what shows | why | test |
|---|---|---|
| An object whose map was moved under 0.1.0 waits until its copy is marked, or the jar says `retired`. | 0.1.0 stored no mark, and [half copies were read](../refusing-maps-and-marking-copies.md). | `MovedMapTest` |
| A turn that stores a map with its own comparator fails, and `get` throws for some keys of a stored map that ignores case. | The same entry: such maps [lost their lookup](an-old-map-lost-its-own-lookup.md). | `LooseMapTest` |
| A jar that declares a `Path`, a `Timestamp` or the like in JSON does not start. | Such values did not come back as they were. | `JsonTypesTest` |
| Folders and backups of some builds that called themselves 0.1.0 before its release are refused. | They [were misread](data-of-an-unreleased-build-was-misread.md). | See that file |
| During the upgrade, `suspend`, `resume` and the orders of `parked` get 503 unless they are given at an old owner's own admin port. | An order now succeeds only once it is known to be saved. | None |
| A `drain` that an old node serves drops that node's machine until its next start. | An earlier build [leaves machines out](../placement-by-machine.md) of what it writes. | None |

Those tests pin today's behaviour, and are not expected to fail.
