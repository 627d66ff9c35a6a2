# A call that had been answered was reported as expired

**Fixed,** in two steps. [The second](../answers-that-are-never-denied.md) covers what the first left.

**How it showed.** An independent test of the core had a service answer every attempt with a whole 200. Handlers were still told `Expired`, with `mayHaveTakenEffect`: after they had thrown, after a rollback, and for 73 of 100 answers of 200 kB that came together on a heap of 512 MB.

**Cause.** An answer that could not be handled was dropped, to be asked for again. After the deadline, that repeat became an expiry.

**Fix.** A call with a deadline keeps such an answer with its retry, and gets it in place of the expiry (`Answer.handleLater`). That field was there for parked answers, so the format is the same.
An answer of over 32 KiB is not kept so, since a page of retries could take 128 MiB. It is parked at once if its deadline is under a second away. With ten seconds, an independent test of the fix had 20 of 20 answers parked that a repeat would have brought.

**Cost.** Such a large answer needs an operator after one throw or one wait. `DeadlinesTest.andNeedsNoOperatorForOneThrowWhenThereIsNone` is expected to fail.

**What the first step left.** An answer that finds no room is never read whole, so there is nothing to keep. A former owner's answer is not kept either, if its handler then throws. Nor is a large one with time to spare, though the service may then fail until the deadline. We built none of these:

| | why not |
|---|---|
| Ask again after the deadline. | Authors are promised that no attempt begins then. |
| Set a whole MiB aside before each attempt. | A node could have only some dozens under way. |
| Stop reading the socket. | Answers that each hold a part of the room would wait for each other, and over HTTP/2 others would wait behind them. |

An independent test of the fix also had a successor expire ten calls whose attempts were still under way at the former owner. It cannot know of those, and would have to wait out their time-out.

**Tests.** In `DeadlinesTest`, `anAnswerWhoseHandlerThrewIsHandledAgainWithNoLateAttempt` and `oneThatCannotBeHandledIsParkedInPlaceOfAnExpiry` fail without the fix. `anAnswerThatFindsNoRoomIsNotTakenForAnExpiry` and `anAnswerToAFormerOwnerIsAwaited` fail without the second step. The cases of the throw and the rollback pass on real nodes.
