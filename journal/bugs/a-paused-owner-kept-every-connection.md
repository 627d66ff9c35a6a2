# A paused owner kept every connection, so its successor saw an outage

**Narrowed, and open.**

**Found by** an independent test of the core: 400 holds a second that last 3 s, a provider that allows 230 connections, and an owner paused for 8 s.

**How it showed.** The successor refused almost nothing and could charge nothing. 2,518 holds expired, and 2,699 of 4,416 first reached the provider after their time.

**Cause.** A node that is denied its first connection takes the service to be down, and A7 refuses nothing then.

**Fix.** A node that the service denies closes a sixteenth of its connections, and at most 16 (`Capacity`). The successor gets those, is answered, and so is paced. In one run of the same sale, 52 holds expired, and 140 of 3,767 were charged late.
The test allows one in fifty, so it still fails.

A successor that is left no connection at all, by a service that accepts and closes them, takes on 64 calls whose time-outs are 30 s or less, and then refuses until it has one (`CallRoom`, `FewConnectionsTest.oneThatIsLeftNoConnectionTakesOnNoMoreTimedCallsUntilItHasOne`).
A balancer with no live server looks the same. So a takeover of 64 open calls or more, in such an outage, also refuses the buyers of such short holds until it is over.
An independent test found that the first version refused holds of two minutes too, all of which would have been paid ([script](../../faults/outside/mended/a-takeover-in-an-outage-refuses-all-buyers.py)).

**Weighed, and not built.**

- To give more back at every denial. A client that gives nothing back would end up with nearly all.

**What is left.**

- The successor takes 64 calls on trust (`SlowStart`) and inherits those that were waiting, which is more than so few connections carry in 3 s. That probably explains the 140.
- A node can find that a limit has risen only by filling the service again. One that is short of connections does so twice a second, for as long as it vets a connection. By arithmetic that is a twentieth of the time, or a fifth if a denial takes 50 ms. A pause then leaves the successor none.
- So it is if the owner has under 16 connections, or has exactly all and was never denied, or if others have taken what it left.

The outside case of a paused owner met this in two runs of three, on a machine so busy that the owner was short of connections. The successor had 4 or 5, and 66 of its 66 holds expired, and 7 of 46. In the third, none of 1,820 did.

**Two attempts at those,** with [a script](../../faults/outside/open/slow/a-paused-owners-successor-expires-holds.py) whose owner is short of connections, so that its successor gets none.

| a new owner takes on | holds that expired, in each run |
|---|---|
| 64 calls, and two for each that leaves, as now | 23 |
| one, and two for each that leaves | 0, 9 and 23. Probably calls also leave on connections that the service is about to close |
| one, and two for each that is answered (242025f0) | 0 and 0 |

The last is promising, and **left to try**. It holds every busy takeover's writes up for the time of an answer, or for half a second in an outage, so it needs runs of the full sale with its owner killed. Those were not made, and it stays out.

**Cost.** At a service's limit, a node carries up to a sixteenth fewer calls, and opens and closes up to 16 more connections in each search.

**Tests.** `CapacityTest.aNodeThatFillsAServiceLeavesRoomForItsSuccessor` failed without the fix. `roomIsLeftOnceHoweverOftenAServiceDeniesAndAgainIfASearchTakesIt` has the counts. `andDoesSoEvenWhileItSearchesForMore` is expected to fail.
