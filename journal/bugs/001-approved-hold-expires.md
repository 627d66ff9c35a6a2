# An approved hold expired after a change of owner

**Mended, but for two remainders.** A timer now waits for its object's calls that may have been answered, and a fenced owner passes its answers on
(rules A1 and A2 in [the architecture](../../docs/architecture.md#calls-and-their-time-outs)).

**How it showed.** Under faults, 182 of 120,568 holds expired and were refunded, although the provider had answered half a second or more before their time.

**The causes.** A new owner fired overdue timers before it had repeated the calls that it inherited. A fenced owner dropped the answers that it had, or got
later. An owner that woke from a pause fired timers before it had read its sockets.

**The fix.** `Doubts` keeps, for each object, the calls whose answer may have been missed, and a `Lane` fires nothing while there is one. The wait ends with the
answer, or 800 ms after the attempt. Inherited calls that have had no attempt, or are in a crowd of attempts, count while the queue moves and the service is not down, for ten seconds at most.
`Courier` takes unsaved answers to the next owner, for up to a minute. Requests wait meanwhile ([002](002-overdue-holds.md)), so none sees a late hold.

**The tests.** `TimeOutsTest`. `PAYMENTS` now reports such an expiry (`EffectsTest`).

**What remains.**
- The owner dies, or stays cut off, with the answer unsaved, and the provider does not repeat it within 800 ms. No node that is left can tell this from a provider
  that never answered, and the contract has that hold expire within a second. The buyer is refunded.
- A new owner that needs over ten seconds to reach a call in its backlog lets the timer fire. Waiting longer would shut the object for as long as a backlog lasts.

**The cost.** After a takeover or a stall of 300 ms, an object with an open call has its timers up to 800 ms late. Behind a backlog that is draining they may be ten seconds
late, for every object of the shard while inherited calls are still on disk. No answer shows that, since requests wait, but a watcher may notice. `Errand.Answer` is new on the wire.

**Rejected.** Making every timer wait for all of its object's attempts would make each expiry of a busy show late, since it always has some under way.
