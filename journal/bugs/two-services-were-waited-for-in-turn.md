# A call to a second service got no last chance

**Mended.** A due timer now asks each of its shard's outboxes about its object's calls.

**How it showed.** A tester of the core found it by reading, and a unit test shows it. An object had an inherited call at each of two services. While its timer waited for the first, the second call went on backing off, and the timer passed its answer.

**Cause.** Asking an outbox is what hastens its calls, and the asking stopped at the first that had a doubt.

**Test.** `TwoServicesTest` failed without the fix. It was not staged on real processes, and nobody has attacked the fix.

**Cost.** A waiting timer asks every outbox at each tick.
