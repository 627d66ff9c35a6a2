# Six seeds had a hold that was late, or never settled

**Fixed.** They had four causes, of which one was the judge's.

**Found by** an independent run of 100,000 seeds at 965d927b, where they were traced. Each cause was read from its trace, and then shown by a test that fails without the fix. A seed does something else once the code changes, so rerunning it proves nothing.

| seeds | cause | fix | test |
|---|---|---|---|
| 88002794, 88052101, 88088687 | During an attempt, a clock jumped by seconds and came back within 5 ms. That is a cause of doubt, but the judge looked at the clock only at ticks. | `FakeCalls` hears of each step. | `LostAnswerStoriesTest.aJumpOfTheClockBetweenTwoTicksIsACauseOfDoubt` |
| 88056889 | A clock jumped by 299 ms. `Pulse` added the time since its last beat, and doubted the call. | It measures the step itself. | `aJumpOfJustUnder300MillisCausesNoDoubt` |
| 88086094 | A call that blocked a timer found its outlet full, and lost its urgency. It then waited for 100 s behind the charges of ended holds. | It stays urgent until there is room. | `ScarceRoomTest.aCallThatBlocksATimerDoesNotWaitForAWholeBacklog` |
| 88093897 | One call filled the outlet, reserve and all. Its object refilled it with each answer, so another show sent no charge for 90 s. | An object whose item took the last room waits its turn for the next. | `anObjectWithABacklogLeavesTheRoomToOneThatWaitsForIt` |

**What we undid.** Many steps of under 300 ms can use up a hold's time while its approval is on its way, so we had them add up to a jump.
An independent check of real nodes, with steps of 200 ms, then found holds that were late with none of the contract's causes. Such a hold is due by its owner's clock, and again expires (`CallsInDoubtTest.onlyAStepOfTheClockOf300MillisCausesDoubt`).

**Cost.** An object that fills an outlet with one item waits up to a tick for the next.
