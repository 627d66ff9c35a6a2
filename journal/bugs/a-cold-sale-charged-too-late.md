# A cold sale seemed to charge too late

**The charges had left in time. They lay unread in the benchmark's provider, which dated each by when it read it.**

**How it showed.** `BenchIT.aSaleIsRightThroughFaultsAndAcrossDates` failed about once in sixteen runs, once with 66 holds of two seconds that had "expired with no charge". They were always of the sale's first second.

**The trace.** We noted when each charge passed the gate, got a slot and was written to its socket, and ran that sale on one core. Three runs of five failed.

| run | holds blamed | their charges were written, ms after the hold |
|---|---|---|
| 1 | 27 | 149 to 300 |
| 2 | 4 | 444 to 472 |
| 3 | 17 | 147 to 270 |

Wrong guesses: that the calls waited at the gate, for the owner's confirmation, or for a connection. The gate did take up to 1.3 s later in those runs, but not for these.

**Cause.** A cold pool opens a connection for nearly every call, and the kernel completes each at once. The provider's one thread shared its core with eight other JVMs, and took up some thirty new connections a second. Meanwhile it answered on old ones within 0.6 s.
So charges lay in its queue of connections for over two seconds. The outage at second 3 then threw the rest away, unread and unrecorded.
By Larkfield's contract those holds had to expire: silence causes no doubt.

**Fix.** The audit's rule and its limit are the same, and so is all that the provider does. But a late charge is now dated by when the kernel received it, as [the outside check's are](starved-judges-blamed-the-nodes.md), and an outage first notes the charges that it throws away (`Kernel`).
The date errs on the late side, by a tick of the kernel's clock. Six more runs on one core had no wrong answer.

| other cure | why not |
|---|---|
| A node opens only a few connections until some have answered | It would have saved most of these. But a sale needs 5,400 in its first 200 ms, and a provider that is twice as starved fails again |
| The provider's thread gets a higher priority, or rehearses its accepts | That changes the test, and a slow provider is worth testing with |
| A timer waits for a call on a connection that has never answered | It cannot be told from silence, so holds would be late |

**What is left** is [a service that leaves surplus connections unaccepted](ignored-connections-lost-holds.md).

**Test.** `LaggingProviderTest`, whose two cases fail without the kernel's dates.
