# A show expired only 256 holds for each wait at the gate

On disks whose syncs take 30 ms, one show granted 10,000 holds a second and expired about 4,200. The worst expiry was 8.4 s late, against a promise of one, and reads of the show waited as long as 4.9 s. No node had failed.

**Found by** a tester of the core, on real processes at 59f0a8b.

**Cause.** A `Lane` lets 256 timers into its object's mailbox, and counted each until its turn had passed the gate. So timers went in batches, one for each sync, while the requests that set them were pipelined.

**Fix.** A timer ceases to count once its turn has been appended. Those at the gate have a bound of their own, a third of the timers' window, which is about 6,500 by default.

**Test.** `ManyTimersTest.thousandsOfOneObjectsTimersFireInOneWaitAtTheGateButNotAll` fires 256 without the fix. The first case, run again, expired its 60,000 holds at most 0.57 s late.

**Cost.** One object may take two thirds of its shard's window for timers while its turns wait at the gate, where it took one third. Its neighbours wait for the same log.

**Review.** Another tester killed, paused or stopped the owner eight times, 150 ms after 40,000 timers of one object came due. Exactly 40,000 fired each time. That tester did not slow the disks, or judge lateness.
