# A new owner was sent every node's whole line at once

**Found by** a reviewer who read `Lines`. We have not seen it do harm by itself.

**Cause.** Credits lapse with their owner, and the lines were emptied with them. The new owner is cold, and has set no limit yet.

**Fix.** The lines stay. Each begins again with what it has under way, or with 16 credits, and each answer earns two until the owner sets a limit.

**Cost.** A line of 4,000 takes eight round trips to empty, where it took one. What arrived while no line was open still goes at once.

**Test.** `CreditsTest.aNewOwnerIsSentNoMoreOfTheLinesThanItAnswers`. A test in `LinesTest` demanded the old behaviour. It now demands that all are sent, as the owner answers.
