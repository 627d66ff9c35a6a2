# Attempts that had waited for connections left in one burst

**Found by** an independent test of outside calls.

**How it showed.** A destination that allows ten attempts a second took no connections for six seconds, and then got 71 in one.

**Cause.** The rate was kept as attempts were handed to the transport, where they then gathered.

**Fix.** It is also kept as each is written (`WireRate`). One that would pass it goes back to its place, which counts as no failure.

**Options.** To begin no attempt while others are unsent would hold a service that closes every connection far below its rate. To pace the pool's queue would leave that queue standing. Neither was built.

**Cost.** A lock for each attempt. A tenth of a second's attempts may still leave together.

**Test.** `RateAtTheWireTest`.
