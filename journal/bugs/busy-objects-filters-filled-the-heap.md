# Busy objects' filters shut their neighbours out, and then filled the heap

**Found by** an independent test of the object engine at 2d95dd09, from reading and then on real nodes.

**How it showed.** Fourteen counters of one shard had 75,000 requests each, on a heap of 256 MB. From then on every other object of the shard got 429. Twenty-six objects that looked for new ids in a map killed their owner in a minute.

**Cause.** Filters had a bound for one object, and none for the node. When the node was short, busy objects gave up rows, but no filters.

**Fix.** [All that an object holds is charged, and can be given up](../one-budget-for-objects.md). The filters' bound is now the node's (`FilterHolders`).

**Cost.** A table that has lost its filter asks the store about each new key, until its object is loaded again or its generation of request keys ends.

**Tests.** `RetainedHeapTest`.
