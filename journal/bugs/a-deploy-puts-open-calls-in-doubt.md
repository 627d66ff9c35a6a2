# A deploy puts open calls in doubt

**Open.**

**How it showed.** Seed 170106427 breaks `HOLDS_EXPIRE_ON_TIME`: a hold that its provider never decided stayed held for 16 s past its time, with no cause of doubt that the judge knows. Nothing was lost.
Seeds 170108947 and 170109022 fail in the same way. Those are three of 13,000.

**Cause.** At a switch of jars, [a turn of the old one that has run for a second is given up](../deploying-a-jar.md). The answers in that object's mailbox go with it, so all of its open calls are put in doubt, and their timers wait for the service.
Without that rule all three pass.

In the seed, the show stood still for 370 ms during an attempt at that charge, which Larkfield's contract counts as a cause. The judge knows only the stalls of a whole node.
But a call that had no attempt under way is put in doubt too, and the contract does not allow for that. So we did not teach the judge to excuse it.

**The cure that we would try** doubts only the calls that were handed over, or passes their answers to the next instance.
