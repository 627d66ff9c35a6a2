# The slots that are kept for first attempts starved a charge's retry

**Mended, at the second attempt.** Each kind of call now has queues of its own, and a queue with few attempts under way may use the reserve. So hanging refunds hold back no charge.

**How it showed.** 7,400 refunds hung, of 8,192 slots, when an owner was killed with five approvals unread. The new owner's first repeat of each charge got a 503, and it sent no second one before the holds expired, although some 790 slots were free.
A repeat that took 1.2 s lost the holds too, since it was not sent until their time.

**Found by** a tester of [the fix that caused it](failing-calls-expire-approved-holds.md), on real processes at 46ddd6d.

**Cause.** Once seven eighths of the slots were hanging, every repeat was held back but the first attempts that a timer was already waiting for. That threw away the seconds in which retries would have succeeded.

**What we tried first, and why it failed.** A last chance could use the reserve if its call had been refused within a second, and a first attempt that had been put off did not count as the last chance.
Another tester broke that in three ways at fd075b4. A refusal seemed slow because it had waited for a connection. Two quick refusals were one too many. And [last chances filled the reserve](last-chances-filled-the-reserve.md).
All of that is taken out again. We also thought of having no reserve, which would shut every show with an overdue timer for ten seconds whenever all the slots hang.

**Fix.** `Repeats` keeps a queue for each reason to repeat and each kind of call, and those take turns. When only the reserve is left, a queue may start a call while it has less than a quarter of the reserve under way.
Nothing has to guess any longer whether a call will hang. While a timer waits anyway, its object's failing calls in doubt back off for only 200 ms.

**Tests.** `FailingKindTest.aChargeHasAllTheTimeUntilItsTimerThoughRefundsHang` and `FailingNeighboursTest.andAgainAfterThatWhileRetriesHangToo` failed without the fix. The testers' cases now pay all five holds.

**Cost.** One hanging kind can take up to three quarters of the reserve, and several can take all of it. First attempts then wait for a slot, and their timers with them.

**What remains.** If the calls that hang in seven eighths of the slots are of the charge's own kind, its first repeat may still wait until its timer is due. It then has [the usual 800 ms](001-approved-hold-expires.md).

**A tester's attack, at 8d07ee8.** The tester read the new queues and reran the earlier case with 7,400 hanging refunds once, and its holds were paid. The tester did not stage several hanging kinds at once.
