# A call that an operator ended left its order open for good

**Fixed** for an `httpCaller`. For `calls`, no fix is possible.

**Found by** a review of the checkout example.

**How it showed.** After `calls --end` on a capture, its order stayed `CAPTURING`, and could be neither paid nor declined.

**Cause.** The order removed the call, and no handler ran. But an `httpCaller`'s author counts on hearing of every end.

**Fix.** The order makes such a call's deadline pass (`CallLane.giveUp`). All else is as for any deadline: no attempt begins, one that is under way has its time and may still bring the answer, and the handler then gets `Expired`.
The checkout then asks the provider, with no change to its code. No stored byte has a new meaning, so an earlier release that takes the shard over does the same.

The deadline is one that every clock has passed. At first it was the time of the order, and a review showed that an owner whose clock was ten seconds behind sent the call again.

**Cost.** Timers wait up to an attempt's time-out after the command has returned. A handler can get `Expired` for a call that had no deadline. Under a jar that lacks the destination, the call still ends unheard.

**What stays.** Larkfield's hold expires and is refunded, though the provider may have approved it. A provider that approved and never says so sends the same bytes as one that never got the charge, so a node can only wait for ever or be told to stop.

| not taken | why |
|---|---|
| Send the call once more before it ends. | It has been sent again all along, and an operator may end it just so that it is not. |
| Refuse the order while the call is in doubt. | That is the only case in which timers need it. |
| Let the operator type the answer. | It is a new feature, and lets a token holder forge a payment. |

**Tests.** `DeadlinesTest.aCallThatAnOperatorEndsExpires` and the two after it.
