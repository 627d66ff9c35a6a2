# A reply that waits is a row among the request keys, and its client waits on the entry node

**Decision.** `self.defer(deadline, otherwise)` writes one row, and the handler returns a `PendingReply`. The owner answers the attempt at once, with a 503 that names the row.
The entry node keeps the client, subscribes to the row, and is pushed the final answer. No timer is involved.

## The problem

A checkout could not answer "paid" in one request: the provider's answer is a later turn, and a reply had to come from the request's own.
The wait had to survive a takeover, give a repeat under the same key the same answer, and cost other turns nothing.

## Where the client waits

Only the chosen design was built. The others fell to a reading of the code that they would have had to live with.

| option | why not |
|---|---|
| The owner holds the attempt until the reply | The forwarder takes 100 ms of silence for a sign of a paused owner, opens a throttle at 16 late attempts, and gives up at 10 s. A handover waits for attempts in hand. Each would need an exception |
| The entry node repeats the whole request until it is final | It needs no new frame, but the wait is rounded up to the polling interval, and each poll carries the body |
| **The entry node asks by the reply's id, and is pushed the answer** | chosen. The push only saves time, so losing it is harmless: the node asks again at the deadline, when the shard's record changes, and every 4 s at most |

The question follows the first answer, so it costs one more round trip. That runs beside the call for which the client is waiting.

## Where the reply is stored

The first design, in [the HTTP API's entry](the-http-api.md), had the replying turn overwrite the key's row, and a timer for the deadline. Both were wrong guesses.

- **The key's row cannot simply be overwritten.** With an authenticator, a key has rows by caller and by content, and the first use keeps its place. The reply would also have had to store the request's digest.
  So the key's row says "pending, see this id" for good, and the id has a row of its own, under a key that begins with a line feed. A replay needed no change.
- **A timer goes with its object's deletion,** and would leave the row pending for ever. It also needs a declared family, which every object's constructor would pay for.
  So the row holds its deadline and that deadline's reply, and the first turn that meets it late settles it. That is a write, or a clock that stepped back would allow a second answer.

The rows expire with their generation of keys, so nothing cleans up. That is why a deadline is at most 30 minutes.

## What fell out of it

- The interim is a 503, so a node of the release before passes it on as "try again", which is true. No link version or format was needed.
- `defer` is on the context and not on the request, so a route that declares its body's type can use it.
- Any handler can return a stored `PendingReply`, even a `GET`'s. That is long polling, with no more API.
- The bound is on clients that are kept waiting, by bytes and with the rule that no object holds more than it leaves free. A stored wait costs what any kept reply costs, and needs no bound of its own.

A deferred request costs three kept rows: its key, and the reply twice. A request that defers nothing pays two comparisons of its method and one of its status.

## Under overload

An overloaded object at first refused the entry node's question like any request, so a client got 503 after ten seconds although its work had been admitted. The question now passes the crowd, as a relay's probe does,
on the entry node and at the owner. A node has at most one under way for each reply. It can still be refused for want of memory or of room in the log, and is then repeated after 250 ms.
