# One stalled thread made holds late, and short stalls could use up a timer's wait

**Fixed.**

**How it showed.** [An outside record of starved nodes](../old-reports-staged-again.md#late-holds) had seven holds that stayed `held` for seconds, with none of the contract's causes of doubt.
Reading the code found the opposite mistake too. Stalls of under 300 ms could keep an HTTP/2 socket full for all of a timer's 750 ms, and the timer then passed the approvals behind it.

**Cause.** A full socket had two rules. After a thread's stall of 300 ms, its calls counted as stuck even if their socket was empty, and came into doubt unless pings cleared them in time. Shorter stalls counted for nothing.

**Fix.** One rule is left (`Transit`). A socket that held little is trusted. While one that held much is not known to have drained, timers and time-outs wait longer by all the time for which stalls left it full.
A queue that was shut for so long delays nothing by more. Requests wait behind a late timer (A3), so none finds the hold `held`, and no call comes into doubt.
The first 50 ms of each gap do not count, so even a thread that is always starved reaches the end of its wait.

| rejected, by reasoning | why |
|---|---|
| Doubt the calls of any socket that has not drained in time. | A distant, busy service brings a socket's worth in every round trip, so each abandoned hold would be late. |
| Wait until it has drained. | On that connection, timers would never fire. |

**Cost.** After a stall that filled a socket which is not seen to drain, objects with calls under way answer nothing for about as long again.

**Tests.** `MisbehavingServiceTest.aStallThatFilledNoSocketCausesNeitherDoubtNorDelay` and `timersAndTimeOutsWaitForAsLongAsAStallHasKeptASocketFull` fail with the old rules. `TransitTest` has the short stalls.

**Not shown on real nodes.** We stopped an owner again and again for 130 to 250 ms, behind up to 7 MB of approvals, in 16 rounds on the old code. No approved hold expired. Either the kernel widened the window in time, or one stall passed 300 ms and caused doubt.
