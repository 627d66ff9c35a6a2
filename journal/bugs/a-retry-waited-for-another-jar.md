# A retry that needed another jar stopped its whole object

**Conclusion.** A parked message that needs another jar stays parked, and the retry goes on without it. Each new owner tries it again, so it is handled by itself once the jar comes.

**How it showed.** A review found it, in a unit test. A suspended object had a parked message with a component that the rolled-back jar lacked. After `resume` no timer of the object fired,
no other sender's parked message was handled, and no request was answered.

**Cause.** Two fixes met. An event that needs another jar is postponed, and a postponed event [holds up its replay](071-resume-left-events-parked.md), for which
[timers and requests wait](001-parked-events-keep-their-place.md). That suits a bulkhead, which soon has room, and not a jar that may never come.

**Fix.** `Replay` passes over such an event, and over the messages behind it. The object keeps its record in the shard's head. Another jar always means another tenure, which finds that record.
A call's answer is still waited for, because a timer that passed it could expire a hold that was approved. So is a timer, [since a later one passed it](a-resume-let-a-later-timer-pass.md).

**Tests.** `RollbackTest.aParkedMessageThatNeedsAnotherJarHoldsUpNothingElseAndIsHandledOnceItComes`. `noTimerPassesAParkedAnswerThatNeedsAnotherJar` guards the exception.

**Cost.** Until the jar comes, each takeover tries all of that object's parked events once more. An object with such an answer stays held up until the jar comes, or an operator drops the answer.
