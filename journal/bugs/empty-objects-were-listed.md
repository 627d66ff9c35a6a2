# Empty objects were listed

**How it showed.** A review of the design found that an object with over 32 timers stayed listed after `delete()`. An independent test of the engine found that a removal from an object that never existed listed it, if its type had a feed.

**Causes.** Many timers go by one range deletion *under* the prefix that `Directory` asked about, and `Writes.hasAnyUnder` saw only ranges that *covered* it. And a feed's marks, version and recent changes lie among the cells and maps, so they counted as state.

**Fix.** Ranges are compared both ways. `Directory` remembers one key of the author's for which the object is listed, and looks for another only when a turn removes that. Copies of retired components count, since an author can read them.

We rejected checking each id as a page is read: a listing would then cost a read for every object that was ever emptied.

**Limits.** A node of 0.1.0 would not list such an object again when it is refilled, so feeds stop counting only once the cluster stores format 7. A row that is already stale goes when its object is next deleted or has something removed.

**Tests.** The last three of `ListerTest`.
