# While a provider hangs, holds are granted that expire before any attempt

**Open.** It is the price of [admission by answers](../admission-by-answers.md), under which a service that is down holds up no write below a bound.

**Found by** a review of replaced tests. `ChokedServiceTest` had allowed under 200 such holds, and its heir did not count them.

**How it shows.** A sale of 100 holds a second, which last ten seconds, meets a service that hangs for 25 s. The grants are those of the last 23 s.

| slots | granted at 2d95dd09 | expired unattempted | granted now | expired unattempted |
|---|---|---|---|---|
| 64 | 28 | 53 | 2,300 | 2,472 |
| 1,024, the default | 1,091 | 0 | 2,300 | 326 |
| 4,096 | 1,224 | 0 | 2,300 | 182 |

**Cause.** A kind that is down gets 50 attempts a second, and an attempt that hangs keeps its slot for ten seconds.
With 1,024 slots or more, each of those holds was due by the end of the hang, so no attempt would have saved it. With 64, about 1,000 expired after the service was back.

**Narrowed.** A kind whose attempts hang now spreads them over their time, so that about half of its slots are free when the service returns (`KindQueues.mustSpareSlots`).
And [open holds go first](open-holds-waited-behind-expired-ones.md) once it is back. With 64 slots, 1,844 now expire unattempted, where 2,242 did, and none that had seven seconds left (`fewSlotsAreNotAllHangingWhenItIsOver`).

**The old limit of 200 cannot be met with 64 slots, unless buyers are refused.** 1,500 holds of the hang fall due before it ends, and 64 slots that each hang for ten seconds make at most 192 attempts in that time.
2d95dd09 met it by refusing nearly all, which was [undone on purpose](a-choked-provider-gets-holds-that-it-cannot-charge.md): a silent service is to get 9,000 open calls at least.
With 1,024 slots it could be met by spending every slot on holds that are about to expire. That pays for none of them, and leaves no slot free for the service's return, so it was not built.

**No rule can save these holds and keep that promise.** A hold that falls due before the hang ends cannot be charged, attempted or not. When it is asked for, a hang that will last has sent the same bytes as one that ends in a second: none.
So a node that grants through a short hang also grants at the start of a long one, and the 9,000 calls are the agreed length of that start. The eased limit is that promise's cost.

All are charged later, and Larkfield refunds them.

**Test.** `HangingServiceTest.andWithoutThemToo` is expected to fail. Its neighbours pin what holds.
