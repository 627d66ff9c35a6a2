# Reading a large map just after a write exhausted the heap

**Fixed.** So are [its siblings](reads-beside-passing-writes-filled-the-heap.md), for passing writes and range deletions.

**How it showed.** A turn that read 400 MB from a map, key by key, killed an owner with 256 MB if a write of 20 kB came just before it.

**Found by** an independent test of the object engine, at 965d927b.

**Cause.** `HashedRows` stopped evicting at a chunk of writes that the store lacked, taking all later chunks to be newer. But rows that are read from the store are appended there too.

**Fix.** It counts the chunks up to the last such row, and stops only beyond them.

**Cost.** Writes that the store lacks are copied to the log's end each time that eviction passes them.

**Test.** `TablesTest.readsStayWithinTheCacheBehindWritesThatTheStoreLacks`.
