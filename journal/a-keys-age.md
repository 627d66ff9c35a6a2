# Nodes judge a key's age

**Decision.** Every attempt at a change names one time, in `Holdfast-Key-Time`. A node runs it only if that is at most 50 minutes behind its own clock and at most 5 ahead, and otherwise answers 412 (`KeyTime`).
So any two attempts that run are at most 55 minutes apart, within the key's hour. The proof does not mention the client's clock.

**The problem.** A repeat under a forgotten key runs again. Three fixes went by the client's clocks ([the page](bugs/order-resent-after-its-key-expired.md), [open calls](bugs/an-open-call-outlived-its-clock.md)), and each left a narrower case.
None could end it: a sleep stops the monotonic clock, and a wall clock that is set back by as much shows nothing.

**Options.** Only the last was built, so there are no numbers to compare.

| option | why not |
|---|---|
| Repeat only while the two local clocks agree. | A paused virtual machine can stop both. |
| After a reload, read and do not repeat. | It does nothing for a call that stays open through the sleep. |
| Ask a node for the time before each attempt. | It doubles the requests during an overload, and a sleep can still fall between the question and the attempt, or before a browser's own repeat. |
| Put the time in the key. | A caller's own keys would have none. |
| Send the time, and let the node judge. | Chosen. It takes no further request, and the clients' own checks of the clock are gone. |

**A wrong clock must not stop a client.** Every answer carries `Holdfast-Time`, from which a client keeps an offset. If a first attempt is told `clock_ahead`, the client dates the key again, since no copy of it can have run.
We first meant to do the same after `key_expired`. That is wrong: a browser may itself resend a first attempt after a sleep, and the script cannot tell that from a slow clock.
So a client whose clock is over 50 minutes slow, and which has had no answer since it became so, gets one `OutcomeUnknown`. Larkfield's page always reads its show first.

**The page** stores the time with the order. After `key_expired` it reads the seat, and takes up the hold there if that is its buyer's. Before, every order older than 55 minutes ended as "No answer came".
It keeps no time for a hold either. One that is `held` reads "waiting for payment" until the show says otherwise, which is also right for a hold whose charge is in doubt.

**Costs and limits.** An answer is 30 bytes longer, which we have not timed. Nodes' clocks must agree within five minutes for the promise to hold, and a node whose clock is wrong by more ends some changes in `OutcomeUnknown`.
An older node, or a proxy that strips the header, checks nothing. A key that a caller sends again in a new call gets a new time, unless TypeScript's `keyTime` is given, so there the hour is still the caller's to keep.

**Since then,** [a greeting and dated keys](bugs/clients-began-without-knowing-their-cluster.md) have ended the cases of the slow clock, the stripped header and the key that is sent again.

**Tests.** Twelve cases of `orders.test.js` failed before, with sleeps that set the clock back by less than, as much as and more than their length. So did the new cases of `holdfast.test.js`, `HoldfastTest` and `GatewayTest`.
`SeatMapIT.anUnansweredOrderWhoseKeyHasExpiredFindsItsOwnHoldAfterAReload` joins a browser to real nodes.
