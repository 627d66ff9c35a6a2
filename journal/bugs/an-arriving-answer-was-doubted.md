# A hold was found held, over a second late, while its answer was arriving

**Fixed.** Nothing was lost, and no hold expired wrongly. A read gave an answer that the contract rules out.

**How it showed.** Two overloaded sales had [five paid holds](../carrying-the-sale.md#open-questions) that were still held 1.0 to 1.8 s after their time, with no recorded cause of doubt. We found this cause by reading, and a test then showed it.
Those runs kept no trace of their doubts, so we cannot prove that it was theirs. A stall of 300 ms on the calls' thread, which the benchmark cannot see either, would look the same, and the contract allows that.

**Cause.** Before a timer fires, the calls' thread reports all that has come. A response that had begun and not ended then put its call in doubt, in case it never ended. But at 20,000 answers a second some are always in that state:
between two frames, or complete on another thread and not yet reported. That is harmless while timers are on time. If the timer is late and requests wait behind it, blocking it lets them all go, ahead of the answer that comes a millisecond later.

**Fix.** The report waits up to 100 ms for the responses that had begun, and doubts only those that are still unfinished.

**Cost.** Behind a service that sends its headers long before its bodies, an object's timers fire up to 200 ms later.

**Test.** `CallsInDoubtTest.anAnswerThatIsJustArrivingLetsNoRequestPassItsLateTimer`.
