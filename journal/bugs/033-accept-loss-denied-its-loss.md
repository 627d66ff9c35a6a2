# `accept-loss` denied the loss that it had accepted

**Fixed.** The command reports from the shards' records.

**How it showed.** The reply to the order was lost, so the command asked the next node, which found nothing left to do. It had emptied 12 shards, and said that no loss was accepted.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** It believed the last reply alone.

**Fix.** It reads `GET /losses` before and after the order, and reports every shard whose last loss has changed. A run that finds nothing to do names the losses that were accepted earlier, and one that gets no
answer points to `status`. A node also counts a shard as accepted if another order won the race and the shard has already reopened.

**Test.** `AcceptLossCommandTest.aLossIsReportedThoughTheReplyToItsOrderWasLost`.

**Cost.** A new route on the admin port, and two more censuses for each run.

**Review.** The case was run again, and held. We looked for an order that loses its race with a claim and so reports too little. No voter claims a shard that awaits an accepted loss, so its record stands still.
A second review lost the reply to a shard's second loss, and then every reply. The command told the truth both times (`AcceptLossCommandTest`). With the fix taken out, its test fails.
