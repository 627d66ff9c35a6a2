# A timer waited for two services in turn

**Mended.** A due timer now asks each of its shard's outboxes about its object's calls.

**How it showed.** A tester of the core found it by reading, and a unit test shows it. An object had an inherited call at each of two services. Its timer waited 800 ms for the first, and only then began to wait for the second, so it was over a second late.

**Cause.** Asking an outbox is what hastens its calls, and the asking stopped at the first that had a doubt.

**Test.** `TwoServicesTest` failed without the fix. It was not staged on real processes, and nobody has attacked the fix.

**Cost.** A waiting timer asks every outbox at each tick.

**A tester's attack, at 8f615c05.** On real processes, with inherited calls at three services and three kills of the owner, timers were at most 914 ms late and every answer of 300 ms came before its timer; fd075b4d was up to 2,451 ms late.
