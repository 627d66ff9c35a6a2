# A choked provider gets holds that it cannot charge

**Open, in part.**

**How it showed.** Among 309 hosts, [436,510 holds expired before their charge had reached the provider](../where-the-time-goes.md#the-expired-holds).

**To repeat it,** run `bench sale --nodes 3 --rate 5000 --watchers 0 --other-rate 0 --duration 50s --provider 127.0.0.1:9000 --provider-protocol h2c` in a network namespace.
From second 10 to 35, drop what is over 20 kB a second to and from that port, as with nftables' `limit rate over`.

**Cause.** A7 goes by the calls that wait for a slot. But an attempt that hangs holds its slot for ten seconds, and then frees it. So calls keep leaving, and look as if they had been sent in time.
And once all had timed out, the service counted as down, which holds up no write.

**Mended.** A service whose calls hang, with no answer at all, now counts as down only after 30 s. Until then a call with a time-out must leave at once, or its object's writes are refused.

**Left.** Holds are still granted as fast as slots come free, up to about 2,900 a second with Larkfield's, and faster while old holds expire. A trickle of answers also makes the service count as answering.
The run above had 77,158 such holds with the mend. It had 102,687 without, but other work stalled that run's first nine seconds, so **no gain is shown on real nodes.**

The cure that we would try bounds an object's open calls by the answers that it has lately had, and not by its slots. It must tell a service that swallows calls from one that refuses them, and must not slow a sale's opening.
Nothing can save the holds that were granted before the silence could be noticed.

**Tests.** `ChokedServiceTest`.
