# A handover forgot a `Retry-After`

**Fixed, from format 7.** Nothing was lost.

**How it showed.** An independent test of the core sent an owner SIGTERM while 20 charges were under way. The stopping node got a refusal with `Retry-After: 30` for each, and its successor repeated them all within seconds.

**Cause.** A fenced owner passed on only answers. A refusal was dropped with the activation.

**Fix.** `Courier` carries such a refusal too (`Postponement`). The successor stores its time, and withdraws any repeat that has not left.

**What no fix can reach.** An owner that dies takes the refusal with it. And a successor repeats its calls at once, since it cannot know that an attempt is still under way elsewhere, so that one repeat can come before the refusal does.

Take two runs in which the owner dies as a response reaches its socket. In one that is an approval, and in the other a refusal that asks for an hour. Every surviving disk is the same in both, so the successor acts alike.
To be right in the second it must send nothing for an hour, and in the first the approved hold then stays `held` for that hour. So a fix would stop every call under way for an hour at each death. One early repeat only gets the refusal again, which is then kept.

**Verdict.** A stress check of f19c17e4 saw one early repeat in each of two runs, and found that a cut-off owner is enough. It is no wrong answer: only a saved `Retry-After` can be promised. So this is a limit in [the fault model](../../docs/fault-model.md#its-limits).

**A third owner.** That was a real bug: a call with a deadline kept a passed-on wait only in memory while its repeat was under way. It is stored at once now that [an inherited call waits out other attempts](../answers-that-are-never-denied.md) (`DeadlinesTest.aWaitThatWasPassedOnOutlastsAFurtherTakeover`).

**Cost.** One small message for each such refusal.

**Test.** `RetryAfterTest.aFormerOwnerTellsItsSuccessorOfAWaitThatItCouldNotSave` fails without the fix. The case on real nodes passes. `aSuccessorKeepsToAWaitOfWhichOnlyADeadOwnerHeard` is expected to fail.
