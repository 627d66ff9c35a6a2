# A request that joined a deferred reply loses its answer within the hour

**Fixed.** It needs no fault.

**Found by** an independent test of deferred replies, at 2d95dd09, whose processes skipped ten minutes at a time.

**How it showed.** A request under a key returned a `PendingReply` that was 50 minutes old, and got 200. Its repeat 50 minutes later got 503: "The object no longer has the reply that it had put off."
Three of ten such requests did, in each of two runs. Those that joined at once kept their answers.

**Cause,** by reading. The key keeps only the `Interim`, which names the reply's row. That row lies in the generation in which it was last written, and so can go an hour before the key.

**The fix that its finder proposed.** When a key keeps an `Interim`, write its row into the present generation in the same turn.

**Test.** `faults/outside/mended/a-joined-wait-forgets-its-answer.py`.

## The fix

Whenever a key keeps an `Interim`, the reply's row is written into the present generation too, unless it is there. It comes second, so that it is never the older of the two.
`JoinedReplyTest` fails in four of its six timings without it. The script passes.

**Cost.** One look-up for each such request, and one more copy of a reply in each hour in which it is joined.
