# A stream of timers that always throw shut its object

**Fixed.** It was caused by [making requests wait for a timer that threw](requests-pass-a-timer-that-threw.md), and no release had it. Nothing was lost.

**Found by** reading that fix. It was shown in a unit test, and not on real nodes.

**Cause.** A timer's eight tries take 12.7 s, and requests wait for all but the first 0.9. With one such timer every few seconds, every request waited some twelve.

**Fix.** While an object has a parked timer, the pauses are a twentieth as long. All eight tries then fit in before a request has to wait.

**Weighed.** Parking at the first throw would break the promise of eight tries. Letting requests pass would bring the earlier bug back.

**Cost.** Until an operator has dealt with the parked timer, another of that object is parked if its handler throws for 0.7 s. Requests still wait during a stream's first 20 s.

**Test.** `TimersTest.aStreamOfTimersThatAlwaysThrowHoldsRequestsBackOnlyAtFirst` fails without the fix.
