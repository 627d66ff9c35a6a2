# A `resume` got 200, and had no effect

**Fixed,** also for `suspend`, `parked --retry` and `--drop`.

**Found by** the last independent check of the promises, at d131ed73. One object stayed suspended to the end of a run.

**How it showed.** Just after all nodes had been killed and started, 12 of 12 objects stayed suspended after their `resume`. One of 12 did after a kill of the owner, and none if the test first waited for full strength.

**Cause.** The node that was asked sent a frame to the owner that it knew, and answered at once. A drop was answered before its turn ran.

**Fix.** Every order goes through `OwnerOrders`. The owner logs an empty entry after it, and answers once that is committed (`Confirmations`). Anything else gets 503.
An answer through the object's gate would have needed no new queue, but a stuck object has no next turn, and that is the one to suspend. The order's own entry is not enough, since a repeat logs nothing.

An owner before link version 12 cannot confirm, so it is not given the order, and the 503 names its admin port. Orders that come from such a node are still obeyed.

`expect` now answers once the node has taken it in, but is not saved. It is a hint for the balancer, and saving it would need a new record at the coordinator.

**Tests.** `OrdersIT` and `ConfirmationsTest`.
