# Refunds that mostly hung got half of all buyers refused

**Fixed. Found by** an independent test of calls, on real nodes.

**How it showed.** A provider allows 80 connections, and charges need 20. Nine in ten attempts at a refund hang. Of 2,000 buyers, 774 to 979 paid, and the rest got 429. At 2d95dd09, 1,800 paid and 119 holds expired. If all refunds hang, all 2,000 pay.

**Cause.** A kind was held to half of the slots only while it got no answer. One now and then left it seven eighths. Kinds had equal turns, so the one whose attempts last fifty times as long soon had all of those.

**Fix,** in `Slots`. A kind that holds over half of the slots gets one only if no other can start a call. And one of whose attempts most time out, between answers, is held to half like one that gets none.

| | real nodes: paid, of 2,000 | the rig, whose calls have no time-outs |
|---|---|---|
| before | 774 to 979 | 2,312 of 4,500 granted |
| the first part alone (ce5e997b) | 1,999 | 3,975. Refunds take every slot that charges leave for a moment |
| the second alone | 1,728 | nobody is refused after 25 s |
| both | BOTH | the same |

**Cost.** None was seen. The full sale was not run.

**Tests.** `FewConnectionsTest.alsoIfAFewOfItsCallsAreAnswered` fails without the fix. [A script](../../faults/outside/mended/hanging-refunds-get-buyers-refused.py) runs real nodes.
