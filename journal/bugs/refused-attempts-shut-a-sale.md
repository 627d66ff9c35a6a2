# A provider that refuses each call's first attempts shuts a sale

**Narrowed, and open. Found by** [an independent test of calls](../providers-with-room.md), by reading, and shown on real nodes. The release did not have it.

**How it shows.** A provider has no limit. It answers 503 to each charge's first attempts, and approves the next. For three seconds it takes one charge in ten at once.
From then on 97% of 100 buyers a second get 429, to the end of the run. No answer is wrong, but a service that has room is to get no buyers refused (A7).

| paid of 1,000 in each 10 s | 2d95dd09 | 353c4c5f | 5785be22 | with d7dc30aa |
|---|---|---|---|---|
| `always 3`: one attempt is refused | | 464, then all | 581, 66, 33, 32, 32, 33 | 858, then all |
| `pending 0.95`: the first of 95% is | all | 344, 459, then all | 57, 33, 42, 48 | 992, then all |
| `twice 3`: two are | all | 485, then all | | 328, 31, 21, 27, and 358, 36, 22 |
| `flaky 0.8`: any four in five are | | 141, 97, 822, 879, and 50, 444, 546, 867 | 80, 551, 136, 51, and 42, 46, 112, 104 | 79, 32, 72, 183 |

With `always 0` and `twice 0`, which leave the three seconds out, all pay. With `flaky 0.8`, 13% of the holds expired at 353c4c5f, and hardly any do now.

**Cause.** Since [b9ba5bf8](several-nodes-lost-holds-at-a-shedding-provider.md), `Pace.onRefusal` counts refusals for as long as the service is taken for busy, though it takes no new call.
A refusal weighs 0.6 of an answer at least, and a repeat's answer 0.5. So each call adds more work than it ends, and the service stays busy.

**Fix so far.** d7dc30aa takes no service for full that refuses no repeat. That leaves the last two rows.

**Test.** [providers-with-room.py](../../faults/outside/open/slow/providers-with-room.py), with the words of the first column.
