# A resume gave an answer one try

**Fixed.** A retry of parked events tries each as often as it would have been tried unparked: an answer or a message 4 times, and a timer 8 times.

**How it showed.** Four holds were suspended before their approvals came, and resumed 14 s before their time. The handler threw once for each. All four expired, with their approvals parked.

**Found by** a tester of the operator's procedures, on real processes.

**Cause.** `Replay` parked an event again at its first throw, and went on to the timers. But a stopped object parks its events without trying them.

**Fix.** An event that throws keeps its place until its tries are used up. The first seven throws of a replay are each followed by a pause of 200 ms, and later ones by none.
The rest of a batch is wasted by a throw, so the next has one event, and each after it twice as many.

**Tests.** In `ParkedReplayTest`, `noTimerPassesAParkedAnswerWhoseHandlerFailsForAMoment`, `eachParkedMessageHasFourTriesOfItsOwn` and `manyAnswersThatKeepThrowingHoldUpATimerNoLongerThanAFew`, all seen to fail without the fix.
A test that demanded one try of a timer now demands exactly eight. The test of a message that keeps throwing now lets a second pass for its tries.

**Cost.** If handlers still throw, a retry runs them 4 or 8 times where it ran them once, each after a round of replication, and pauses for about 1.4 s in all.
The object's timers wait meanwhile, and so do its requests if a parked timer is left.

**Not taken.** A pause after every throw would let 600 broken answers hold up their object's timers for six minutes. Telling untried events from the others would change what is stored.

**A tester's attack, at aca0e3f2.** The first case passed on real processes. 820 answers, messages and timers that 50b9371e had parked, each throwing up to three times, were handled once each, messages and timers in order and timers last, though the owner was killed 2.5 s after the resume. With 10,000 timers that kept throwing, the object served nothing for over 100 s on an overloaded machine, against 2 to 6 s at 50b9371e, which was a regression. The two changed tests in ParkedReplayTest were read and judged as strict in order and count, allowing only time for the new pauses.
