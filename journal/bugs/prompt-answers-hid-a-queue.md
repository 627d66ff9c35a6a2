# A few prompt answers hid a provider's queue

**Fixed where most answers are late, and open beyond that. Found by** an independent test of [a fix for uneven answers](one-shows-charges-got-anothers-buyers-refused.md), which caused it. No release had that part.

**How it showed.** A provider works off 100 charges a second in order, and lets 2 to 10% pass that queue. Beside a crowded show of long holds, three in four of another's holds of 10 s expired.

**Cause.** One prompt answer was enough to lift both limits on a queue at the service: the shortest timer, and half of an attempt's time-out.

**What failed.** To keep the second limit, and lift the first only while most answers are prompt (74ceb7a2). With 60% prompt, 1,169 attempts timed out where none had.

**Fix.** Both are undone, so slow answers bring both limits in again.

**What is left.** If so many pass that they are most of the answers, the pace overstates that of the queue. At 30% of 400 a second, 37 of 352 short holds were late. On real nodes, four in ten short holds expired where half of the charges queued.
We tried to take the prompt part off the pace. It can only be done while that part is small, or a service with a slow tail would be limited, so it did not help.

**Tests.** `CallDebtTest.norIfSomeCallsPassTheQueue`. `norIfThoseAreMostOfTheAnswers` is expected to fail. [A script](../../faults/outside/mended/a-few-prompt-answers-hide-a-queue.py) runs real nodes.
