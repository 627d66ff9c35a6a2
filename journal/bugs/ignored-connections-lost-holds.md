# A provider that ignored surplus connections lost thousands of holds

**Narrowed to a crowd's first second, and open. Found by** reasoning about [a cold sale](a-cold-sale-charged-too-late.md), and shown on real nodes.

**How it showed.** A provider serves 20 connections, and leaves further ones open and unread. 400 buyers a second ask for holds of 10 s. `a-provider-sheds-its-surplus.py --ignores` failed two runs of three, since only half of what the provider carries was sold.
On a busy machine it was worse: 3,500 and 3,400 holds expired in two traced runs, over 20 s and more.

**Cause.** The limit was found only once eight calls had timed out on new connections, and a repeat of one had been served on an old one. That took ten seconds at best, and most repeats got new connections too.
The charges of the holds that had expired by then took every other turn for a minute, which was the missing half.

**Fix.**

- The limit is also found when eight new connections in a row are unheard, and an old one serves a call to the same path that left 300 ms after them, or an answer's time if that is longer (`Unheard`). A service that has only slowed is slow on old connections too.
  The calls that are out by then are written off. They count neither against the two connections that may be tried nor as the service's capacity, so a wrong verdict ends with the first of those that is heard.
- While writes are refused, repeats that are past their time-outs have only an eighth of a kind's attempts under way (`KindQueues.takesBuyersRoom`).

The first two rows had busier cores than the last.

| two runs each | expired in all | paid in the last 25 s, of 2,500 possible |
|---|---|---|
| 353c4c5f | 3,526 and 3,400 | 725 and 1,072 |
| the second part alone, one run | 3,149 | 1,507 |
| both | 261 and 290 | 2,181 and 2,058 |

**What is left.** The calls of that first second have left, and nothing tells them from calls that the provider is working on. Their attempts last as long as their holds. Two more go in each ten seconds, on the connections that are tried.
To end those attempts early would break the promise of a time-out, and a slow approval would be lost with it. To open connections only as others are heard was [weighed](a-cold-sale-charged-too-late.md): a sale needs 5,400 before its first answer. So give the destination a concurrency within the limit.

**Cost.** The charges of expired holds, and so their refunds, come later while a crowd is refused. A service that stops accepting for half a second, and goes on answering, gets few new connections until it accepts again.

**Tests.** `UnheardTest.furtherCallsWaitForTheServedOneLongBeforeAnyTimeOut` and `CallDebtTest.theChargesOfExpiredHoldsGetNoBuyersRefused` fail without the fix. `UnheardTest.soDoThoseOfTheFirstBurst` is expected to fail.
