# A sudden crowd swamps a small provider, and nearly all holds expire

**Open. Found** at 9520fda2 by an independent test of admission by answers. 2d95dd09 has it too.

**How it shows.** The provider speaks HTTP/2, refuses nothing, and serves 20 charges a second in order. 1,000 buyers a second ask for holds of 10 s, for 30 s. That breaks P192.

| | paid | expired |
|---|---|---|
| two runs | 227 and 215 | 18,209 and 8,055 |
| 2d95dd09 | 217 | 29,604 |
| 60 buyers a second | 703 | 0 |

**Cause,** by reading. `Pace` allows all that the destination's limits do until it has measured a queue, so about the crowd's first second is granted. Here that is more than the provider serves within an attempt's time-out. Its later answers all go to attempts that have been given up, so it looks silent, and only `CallDebt.openMax` bounds a silent service.

**To try.** Let open calls grow only with answers, and keep the measured pace through a silence that began while calls queued.

**Test.** [a-crowd-swamps-a-small-provider.py](../../faults/outside/open/slow/a-crowd-swamps-a-small-provider.py).
