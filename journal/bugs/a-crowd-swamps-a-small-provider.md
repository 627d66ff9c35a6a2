# A sudden crowd swamped a small provider, and nearly all holds expired

**Narrowed to the crowd's first moment. Found** at 9520fda2 by an independent test of admission by answers. 2d95dd09 has it too.

**How it showed.** The provider speaks HTTP/2, refuses nothing, and serves 20 charges a second in order. 1,000 buyers a second ask for holds of 10 s, for 30 s. In two runs 227 and 215 were paid, and 18,209 and 8,055 expired.

**Cause.** A queue took over a second to be measured, and that second's holds were more than the provider serves within an attempt's time-out. Its later answers all went to attempts that had been given up, so it looked silent, and a silent service gets 16,384 calls. Their repeats then kept it swamped for good.

**Fix,** in `Pace`.

- The pace is kept at all times. It counts as soon as a crowd's first answers are overdue, and none is prompt: after twice the best time of an answer, and 50 ms.
  That goes from when an attempt was written, less the time for which the node left its sockets unread. Other signs of a queue count half a second later.
- Once a queue has got a call refused, the pace counts for five more seconds.
- An attempt that times out in such a queue is work that the service still has. It is taken off the allowed wait, and the service is not silent until it can have worked that off. One call at a time is still taken on, to see if it has.
- While calls queue on the way, repeats get only what the service answers in a quarter of the wait, beyond its own time.

| in `CallDebtTest`, with answers of 150 ms | granted at once | late, of those | late, in the next 150 s | then |
|---|---|---|---|---|
| 20 a second, 1,000 buyers | 351 | 149 | 157 of 2,430 | none |
| 50 a second, 2,000 buyers | 701 | 195 | 0 of 6,971 | none |
| 20 a second, 3,000 buyers | 1,051 | 852 | 268 of 1,268 | none |

Without the fix, the calls of none of these had ended ten minutes after the crowd.

**Not built: a slow start.** Until its first answers are due, a provider of 20 a second and one of 20,000 have shown the same. A sale's opening needs 4,000 calls by then, so any start that is slow enough for the first refuses buyers of the second.

Those figures are from before the changes below. On real nodes the last build had 510 paid and 186 expired.

**What failed.** All but the first passed the unit tests of their time, and showed only when real nodes logged each refusal.

- To keep the pace for six time-outs of silence. The third row's queue outlasted that, and was swamped again.
- To count a stall at a crowd's start as overdue answers. It refused all but 33 calls, which passed the outside case by luck. A gap between answers now counts for only half of that time.
- To time answers from an attempt's start. At the opening of the full sale on 20 cores, attempts waited for connections, and holds were refused for over half a second. With the time from the write, one such opening had no refusal.
- To forget a queue once it was empty. By the log, the provider stood still for some seconds and answered all at once, and 1,700 waiting buyers were let in. 1,577 holds expired.
- To let one refusal, or a queue of 150 ms, bring the pace in. That throttled a node's rehearsal, whose service fails one attempt in fifty.
- To bound an object's open calls by the same quick average. After an outage of 2 s, the full sale then granted 1,764 holds in one second. That bound now has a slower one, which only a unit test has checked.

**What is left.** The holds of that first moment expire if they are more than the provider serves in their time. No rule can save them and leave an opening as fast.
Until a second answer is due, a provider of 20 a second and one of 20,000 have sent the same bytes, so a node grants the same at both. A quicker sign would gain a third of that moment at most, and [already takes stalls for limits](a-stall-got-buyers-refused.md). Declare its limit as the destination's rate.

**Tests.** `CallDebtTest.aCrowdSwampsASmallServiceOnlyWithItsFirstHalfSecond` fails without the fix, and `norAgainOnceAStallHasEmptiedItsQueue` without the five seconds. `aCrowdAtAServiceThatIsWellIsGrantedAll`, the two after it, and `aShortOutageOfALargeSaleHoldsUpNoWriteAsItEnds` guard the other side.
[a-crowd-swamps-a-small-provider.py](../../faults/outside/mended/a-crowd-swamps-a-small-provider.py) runs real nodes.
