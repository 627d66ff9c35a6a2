# The slots that are kept for first attempts starved a charge's retry

7,400 refunds hung, of 8,192 slots, when an owner was killed with five approvals unread. The new owner's first repeat of each charge got a 503, and it sent no second one before the holds expired, although some 790 slots were free.

**Found by** a tester of [the fix that caused it](failing-calls-expire-approved-holds.md), on real processes at 46ddd6d.

**Cause.** Only a first attempt could use the reserved eighth of the slots. The reserve also put that attempt off until the hold's time, so that it counted as the call's last chance.

**Fix.** A last chance may use the reserve if the call's latest attempt was refused within a second. A first attempt that fails while only the reserve is left does not count as the last chance.

**What we tried first.** With the first half alone, two of the five holds still expired.

**Test.** `FailingNeighboursTest.andOnceMoreIfItsFirstRepeatIsRefused` fails without the fix, and the tester's case now holds. Nobody else has tried to break this fix.

**Cost.** A last chance that then hangs takes a reserved slot for a time-out.

**What remains.** With seven eighths of the slots hanging, a first repeat still waits until its timer is due. The tester also saw holds expire when that repeat took 1.2 s, which the build before the reserve had paid. That is [the gap of 800 ms](001-approved-hold-expires.md), reached in one more way, and this fix does not touch it.
