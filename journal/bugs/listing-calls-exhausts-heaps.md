# Listing failing calls with long queries killed every node

**Found by** an independent test of the guards against bad input.

**How it showed.** A handler passed 300 texts of 1 MB to a service in queries, and the service refused them. The nodes, with heaps of 384 MB, served on. A plain `holdfast status` then ended all three with `OutOfMemoryError`.

**Cause.** The listing was bounded in calls, and not in bytes: it copied each call's whole path. `inspect` listed open calls in the same way.

**Fix.** Both show `StoredCall.briefPath`: the first 200 characters, and the length. Whole calls are read only a megabyte at a time, and a node keeps only its worst thousand while it goes through its shards.

**Cost.** An operator no longer sees the end of a long path.

**Test.** `CallOrdersTest.theListingHasOnlyTheBeginningOfALongPath`.
