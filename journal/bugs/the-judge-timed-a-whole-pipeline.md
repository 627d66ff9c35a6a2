# The outside judge timed a whole pipeline

**A limit of the judge's that no promise makes, which stays. Found by** runs of `promise-check.py` on a machine with a load of 80. P26 broke 2,145 and 2,749 times, in the seeds 776493176 and 583985909. That was recorded as pipelined holds that had no answer for 40 s.

**Cause.** The recorder gave each connection of a rush 40 s for all of its 600 holds. It then hung up, and counted the 400 to 500 that it had sent ahead as unanswered. The two counts are five and six such connections.
That limit dates from when a pipeline ran side by side. Since [changes run one at a time](large-replies-and-pipelines.md), it demanded 15 holds a second of each connection, which no promise does.

**Evidence.** The first runs' records are gone, so we staged it at c623e1b5, on two crowded cores, with `--episodes rush --flood 160000`. P26 broke 6,815 times.
Each of the 15 connections that it blamed had been answered 615 to 972 times, with no silence over 1.2 s, when the recorder hung up at 39.9 s.

**The nodes, by reading.** A request that waits in its connection's `Line` is admitted whenever the one before is written, and that has its own deadline. We found no way for an answer to stay away.
But a request's ten seconds begin at its turn, so behind *n* changes to a shut shard it waits for *n* times as long. [The limits](../../docs/security.md) now say so.

**What we tried.** Each answer has 25 s from the one before, as a lone request has. So a silence is caught sooner than it was. The recorder still sends for 40 s at most, and then reads the rest. The staged run then passed, with connections that lasted 50 s.
So did seed 583985909 with its first flags, once, on five shared cores: 205,955 requests and the same 22 faults. The other seed was not run again.

**An independent check** found that weaker in two ways: a node that crawled would pass, and holds that were never sent went unmentioned. As it suggested, all of a connection's answers must now also come within 40 s, and 50 ms for each hold that was sent, and the unsent are printed.
That is 70 s for 600 holds, so a machine as crowded as the first may still break it. The seed above ran before this bound, and only the staged run after it.

**A second independent check** found that still kinder than the first limit. So the 40 s for a whole pipeline are back, beside the 25 s for each answer. On a crowded machine P26 can break by that alone. The record then shows connections that were answered steadily until the recorder hung up.
