# Several nodes lost holds at a provider that sheds its surplus

**Fixed, but for a node that gets none of the provider's room. Found by** [an independent test of calls](../the-fixes-to-calls-tried.md#not-followed-up), on real nodes. No release had the first two causes.

**How it showed.** With 30 to 300 shows at a provider of 100 charges a second, more holds expired than at c623e1b5 in eight runs of nine. The unit tests showed nothing, since they had one node. Three rigs that share a provider show it in seconds.

| cause | fix |
|---|---|
| A refusal counts for less while the pace is unsteady, for the sake of [a provider that fails at any load](a-service-that-sheds-its-surplus.md). A node's share of a full provider is unsteady too. At the least weight, half an answer, no part of refusals was too many, and those of a swamped node stopped counting | The least weight is 0.6, and refusals count for as long as a node is held back by them |
| An object's refusals stopped counting after a second with no answer for it, which is usual for a small show | Its first 16 in a row always count |
| A hold of 10 s had nine attempts. At 70% refused, one hold in 25 failed them all | While its service takes repeats, a call that can beat its time-out pauses for a 24th of that at most (`CallDebt.pauseMillisMax`) |
| A provider that counts its limit by the second answers in bursts, and refusals between those were weighed at the burst's pace | The pace fades between answers |

Holds that were charged late, of those granted in 25 s, in three rigs with 400 buyers a second and 100 shows. One run each, and the columns add up from left to right.

| the provider | 353c4c5f | a fixed weight, as c623e1b5 had | 16 in a row | shorter pauses | all of the fix, with a weight that moves |
|---|---|---|---|---|---|
| takes 100 a second | 1,294 of 4,072 | 0 | 0 | 0 | 0 and 0 of 2,500 |
| counts those by the second | 930 of 2,898 | 600 | 362 | 86 | 0 and 0 of 2,200 |
| takes 1.5 s to refuse | 261 of 2,494 | 2 | 0 | 0 | 15 and 61 of 2,500 |
| takes 20 a second, for 30 shows | 5,667 of 6,247 | 17 | 16 | 1 | 4 of 382, and **2,953 of 3,469** |

The last column has two other seeds, on which 353c4c5f lost 15 and 11, 1,165 and 950, 23 and 118, and 9,124 and 8,426.
On real nodes with 100 shows, 35 of 2,155 holds expired at 353c4c5f, 2 of 2,188 at c623e1b5, and none of 2,411 with the fix.

**What failed** (742c659c has the switches).

- A fixed weight of 1.75. A provider that fails 70% at any load then has 94% of its buyers refused for good.
- A fixed weight of 0.75. That provider loses no buyer, but one that counts by the second loses half of its holds.
- Two states, with the lighter weight once the pace has fallen to a half, a third or a fifth of its peak. Each either lost dozens of holds or more at a full provider, or took the other for full through all 40 s.
- To halve the work ahead whenever the weight halves. At 70%, over nine in ten buyers were then granted from the start, but full providers lost up to 110 holds. It is now halved only if the pace has halved.

**Cost.** A call that keeps failing beside others that succeed gets about 35 attempts before its time-out, where one of 10 s got nine. One of two minutes pauses for 3.2 s at most, where it was 4.
A full provider got about as many attempts as before. One that fails 70% has a third of its first 20 s of buyers refused, where it was a quarter, but none of its holds expire, where 4% did.

**What is left.** A node that gets none of a small provider's room for a second takes it to be down, and grants up to [the bound for a silent service](../admission-by-answers.md#while-a-service-answers-nothing). It has seen just what an outage shows.
A provider that is slow to refuse leaves a hold only five attempts, so one or two in a hundred expire.

**Tests.** `SheddingServiceTest` and `CallDebtTest.andItsHoldsGetAttemptsEnough` fail without the fix. `SheddingServiceTest.andAtANodeWhoseEveryCallIsRefused` is expected to fail.
[a-provider-sheds-its-surplus.py](../../faults/outside/mended/a-provider-sheds-its-surplus.py) with `--shows=100` runs real nodes.
