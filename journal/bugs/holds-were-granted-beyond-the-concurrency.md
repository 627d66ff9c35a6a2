# A show granted more holds than its destination's concurrency could charge

**Found by** reading, while tracing why sales collapse after faults.

**How it showed.** Offered 300 holds a second with slots for 140, an object granted them all, and 2,448 of 6,000 expired. The crowd that a fault leaves is such a load.

**Cause.** Rule A7 applied only once a connection had been denied. Otherwise a call that waited for a second or two joined the backlog, where newer calls passed it.
Only `CoDel`'s rule on congestion stood against that, and only while it was shedding. Where both applied, A7's half second of calls counted as congestion, and `CoDel` then refused everything once the worker was 40% busy. A scale model had blamed that rule for the fall in answers when a paused owner wakes.

**Fix.** A7 also applies at the concurrency, to calls that a timer names and gives a minute or less (`Pacing`). An object to which A7 applies is never reported as congested.

**Cost.** A burst of such calls can get an object's writes refused, though the calls might all have left in time.

**What is left.** Calls with longer time-outs, or with timers that name no call, queue on disk as before. So do those that wait for a destination's rate.

**Test.** `TimedCallsTest`. No test shows the part about congestion by itself.
