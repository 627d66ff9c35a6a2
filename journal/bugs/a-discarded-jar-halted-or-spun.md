# A discarded jar halted the nodes, or spun in them for good

**Found by** an independent test of deploys, on real processes.

**How it showed.** 85 s after the deploy of a jar with a hanging fold had gone back, every node but the first halted. With a handler that spins, each idle node used a core from then on.

**Cause.** Code that is to be stopped waits for its loader to be retired, and nobody retired a discarded candidate's. The rehearsal's nodes took their watchdogs with them, so nobody stopped their turns.

**Fix.** `Reloader.discard` and `close` retire the loader. A rehearsal waits ten seconds for its turns and visits, and then stops them, and a stopped worker may not try its turn again (`TurnThread.dismiss`). Once a discarded load is closed, the threads that it started throw at their next checkpoint, and so does a `define` that spins (`ApplicationLoader.banish`). The pools that it got from `Executors` are shut down, and its repeating tasks are cancelled (`StartedWork`).

**Tests.** `ReloaderTest.codeOfADiscardedJarIsStoppedWithNoWaitForAReload`, `RehearsalIT.turnsAndVisitsThatHangEndWithTheRehearsal`, `ApplicationJarTest.theThreadsOfAJarThatIsRefusedEnd`.

**Cost.** A checkpoint on a thread of the application's own reads its context class loader. Workers do no more than before.

**Not taken.** Stopping after two seconds: a rehearsal's threads have the lowest priority, and a stop reloads the real application. Refusing a jar whose rehearsal hangs: the present jar's may hang too, and nothing could then replace it.

**Pools and timers that are made with a constructor came later.** We had thought that a hook after one must know how each compiler leaves the stack. It need not: the arguments wait in spare locals while the receiver is copied, which serves subclasses too. `theThreadsOfAJarThatIsRefusedEnd` has three more such threads.
