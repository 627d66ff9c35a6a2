# A provider that was slow to deny a connection defeated pacing

**Found by** an independent test of the core: 400 holds a second that last 3 s, and a provider that closes each connection beyond 150 after 50 ms.

**How it showed.** 15,470 attempts failed, 3,048 charges were in doubt, and 5,191 of 9,456 holds first reached the provider after their time, one of them after 41 s.

**Cause.** A new connection waited 20 ms for its denial. One that lasted longer got a charge, and its close counted as that call's failure. So no limit was found.

**Fix.** After such a close, one new connection carries no call for twice as long. If the service closes that one too, it is a denial, and for a minute all new connections wait twice the time that it took (`Vetting`).
In one run of the same sale, 7 attempts failed, and all 6,524 holds were charged within 0.7 s.

**Drafted, and dropped on reading.** To wait twice the mean age of all connections that ended with no word. That age includes the wait itself, so at a service that hangs up on certain calls it would grow to its bound.

**What is left.** A close after a second or more still counts as a call's failure. The calls that meet the first slow denials, and those of each further minute, are in doubt and are repeated.
Such failures [limit admission](a-service-that-sheds-its-surplus.md), but with closes after 1.5 s, 95 of 1,643 and 124 of 2,061 holds were still charged late, since every waiting call got a new connection.

**So a pool now tries only two new connections at a time,** once eight in a row have lost their calls and an old one has served a repeat of those (`Unheard`). Each that is heard allows three more. None of 2,196 holds was then late. The calls that try those two are still in doubt.

An independent test of the first version found that two hangs of a second, 20 s apart, stopped all charges for ten seconds. The first left a row of lost calls, and in the second both new connections hung.
So a loss now counts only if no new connection was heard since its call was sent, and the limit holds only while the service answers ([script](../../faults/outside/mended/a-second-hiccup-stops-all-charges.py)).

Weighed, and not built: to let a scout wait for longer, which a service that closes idle connections would turn into a minute with no new one. To go by calls that are overdue, and passed on old connections, [came later](ignored-connections-lost-holds.md).

**Cost.** Connections to such a service open more slowly. By reading, a service that both hangs up on calls and drops unused connections within a second can be taken for full for a minute.

**Tests.** `CapacityTest.andOfOneThatIsTooSlowForThatOnceCallsHaveBeenLostButOnlyWhileItAnswers` is for the two at a time. `CapacityTest.theLimitOfAServiceThatIsSlowToDenyIsFoundToo` failed without the fix. `VettingTest` has the times, and its `aDenialThatTakesOverASecondIsOutwaitedToo` is expected to fail.
