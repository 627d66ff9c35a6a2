# After a restore, Larkfield's page says "Paid. It's yours." of a seat that is sold to another

**Fixed.** An independent test of the clients in a browser found it at 2d95dd09, on unchanged nodes.

**How it showed.** A buyer bought 1A after the last backup. The cluster was restored from that backup, and another buyer bought 1A. The first buyer reloaded the page, as one must after a restore.
It said "Live", and "1A Paid. It's yours.", and went on saying so.

**Promise.** P44: the page shows a buyer's seat. The operator accepted the loss of the write, but the page hides it from the buyer.

**Cause.** The order comes back from the tab's storage. `Orders.refresh` asks for its hold, and swallows the show's final 404 with every other error.

**Likely siblings.** `accept-loss` should do the same. `#learn` ignores a record whose version is lower than the stored one, so a hold that the restored show has in another state is also shown wrongly. Both were only read.

**The fix that its finder proposed.** End the order on a `Refused` with 404, and say that the hold is gone. Compare versions only within one load of the page.

**Script.** [the-page-keeps-a-seat-that-a-restore-lost.py](../../faults/outside/mended/the-page-keeps-a-seat-that-a-restore-lost.py). It failed three times of three, and its control passed twice.

## The fix

The show's 404 ends the order, and the page says that the seat is not the buyer's. A read also outranks whatever was known before it began, since no read is stale. That ends the sibling, with or without a reload.
`orders.test.js` fails in both ways without it. The script passes.

**Cost.** None.
