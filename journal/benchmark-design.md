# The benchmark: how to be neither the tail nor a fool

A yardstick can fail in two ways. It can measure itself, since it shares the machine with the servers; earlier runs
against other systems read 7 to 111 ms for a p99 that was really under 2 ms, only because the generator's heap was
not pre-touched. Or it can report a fine time for wrong answers. Each choice below answers one of these.

**Buyers, provider and watchers are separate processes**, started by a parent that also reads the metrics and prints.
Watchers had to be, for the limit on open files. Doing the same for the rest keeps parsing and compiling out of the
JVM that keeps the buyers' time, and lets the parent size and pre-touch each heap for the run. It also left one way for
processes to work together, on one machine or many: meet at a barrier, send facts to the worker that checks that show,
send histograms to the first. No process takes orders from another.

**Netty's HTTP decoder and Jackson, not a parser of our own.** Against Ratis's front at 100,000 holds a second, on a
shared machine, the generator took 4.1 cores and its own lag had a p99 of 0.37 ms (0.24 ms and 1.0 core at 20,000).
That left no case for a hand-written one. WebSocket frames are the exception: Netty gathers each message whole, and
50,000 watchers may each be sent a megabyte, so ours reads a message's head and lets the rest stream past.

**The buyer's name carries the data.** It holds the time at which the request was due, and whether the card will be
declined. The provider can then time a charge and decide it with no table shared between processes, and the generator
knows which seats will come free without hearing back. That is how `onsale` runs for any length on 4,000,000 seats:
declined buyers go round a quarter of them. The other way was to learn of freed seats from the provider or a watcher,
which would have made the load depend on the servers' speed.

**One check instead of many.** A listing gives every hold's `heldAt`, `paidAt` and `endedAt`, so it is the show's whole
history. Every answer carries a version. Replaying the history therefore checks 409s, reads and watchers' maps exactly,
at each version, where the plan had been to compare only final states. A sum of hashes for each show would have needed
less memory, but could not say which hold was lost.

**Watcher lag is worked out afterwards.** There are a billion pairs of a hold and a watcher each second. Watchers note
only "so many went from version A to B in this millisecond", and the audit joins that with the history. Sampling a few
watchers would have been simpler, and would have missed the tail, which is the last sockets that a relay writes to.

**A rehearsal for `rush`.** Its servers must be cold and its generator must not be, so buyers and provider first run for
a few seconds against stand-ins in their own process. With it, two workers that went from nothing to 40,000 holds a
second against Ratis had a lag of 0.20 ms at the p99 in their first second, and 0.19 ms in their third.

**The provider is called over HTTP/2 by default.** At 200 ms, HTTP/1.1 needs 12,000 connections for 60,000 holds a second,
which with 10,000 watchers is more than a node may open. A default has to serve every figure that we want to compare.

**No pipelining**, though it would have made the generator cheaper: browsers do not do it, and it would let a server batch
its socket writes in a way that real buyers never allow.

**A mistake: rates by the second in which requests were due.** Times must be filed that way, and at first counts were too.
The first full `onsale`, on a busy machine, fell seven seconds behind, answered about 15,000 a second, and was reported as
"20,065 granted a second", because all were granted in the end. Rates now count answers when they come.

**A fixed number of connections.** Opening more whenever all are busy is what a real crowd does, but it would make every
stall end in a storm of connections whose size differs from run to run. The price is that beyond 50 ms of backlog the
queue is in the generator, where no server can refuse it. The wait still counts, and `untilSentMs` shows when it happens.

**Commits.** fa25622 counted rates by when requests were due, and 3213bd0 mended that.

## A lag filed under the wrong second

On two cores, `BenchIT` once counted 36,133 pairs of a hold and a watcher where there were 36,150. The holds of a long message are
timed in slices, and a slice that began in the warm-up took a measured hold with it. A unit test shows that flaw, and a slice now ends
where its second does. The run's record was not kept, so that this was its cause is inferred. `BenchIT` is unchanged.
