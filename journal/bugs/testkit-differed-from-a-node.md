# The test kit told other stories than a cluster

**How it showed.** An independent test as a new user ran the same stories in both. Under `advance` of a year, 9 of 12 calls expired that a cluster paid, and a request ran 41 minutes late.
The kit also took bodies and answers of 2 MiB, refused `HEAD`, sent a service's `byte[]` as JSON, and gave up on a reply that was deferred for over a minute.

**Causes.** Leaps stopped only for timers. Deadlines leap with the wall clock, but back-offs do not. The limits lived in the server, which the kit does not run.

**Fix.** `Stops` holds the clock for each request and answer, and gives a failing call an attempt whenever its age has grown by half, or its `Retry-After` is over. Holding the clock for as long as a call is open would make a year's outage take a simulated year.
The kit applies the runtime's own constants for both limits.

**Cost and limits.** A call that fails for a year costs some dozens of attempts, each after a real back-off. A service that recovers in the last third of a call's time may still be missed. A header's value beyond ASCII reaches a handler in the kit as it was given.

**Test.** `WorkUnderWayTest`.
