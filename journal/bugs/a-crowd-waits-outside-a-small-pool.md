# A crowd waits without bound behind a small pool of connections

**Open.** It is [a cost of waiting for credits](../waiting-for-credits.md#what-it-costs), and was known from the start. No answer is wrong.

**How it shows.** A proxy's pool holds under a second of a crowded object's work. No request then waits a second within a node, so none gets 429, and the queue in the proxy grows until the crowd ends.

**Why no rule in the node ends it,** by reasoning. The node sees a full pool whose requests are each answered within a second. So it does when exactly that many clients each send one request after another, and nobody waits outside. Those must not be refused.
The shipped configurations of HAProxy give its queue a time-out of a second.

**Test.** `CreditsTest.yetNobodyWaitsOutsideThatPoolForOverTenSeconds` is expected to fail.
