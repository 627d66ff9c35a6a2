# The benchmark's audit gave up on long holds

**Fixed.** It was the audit's fault, and no answer was wrong.

**Found by** a developer, whose `bench sale --hold-time 120s --duration 42s --at 8s:provider-down:2s` reported about 1,630 holds of "unexplained end".

**Cause.** The provider keeps silent about an abandoned hold until its time is over. Nothing changed between the end of the load and 120 s, and the audit waits only 60 s for a change. It then listed those holds as still held.
At 500 holds a second it reported 54 with the outage and 53 without. Each was held, abandoned, and within its time. The full sale abandons about 1,680.

**Fix.** If abandoned holds are all that is left, `Lister` waits until the last can be due and five seconds more, and lists the show again.

**Not taken.** More patience for all would pass a hold whose charge is stuck for a minute. Excusing the held ones would leave their expiries and refunds unchecked.

**Cost.** Such a run lasts as long as its holds. With the default ten seconds, nothing changes.

**Test.** `ListerTest`. The run at 500 holds a second then passed, with 42 holds expired and refunded.
