# Urgent repeats that hung left no slot for a charge's last chance

**Mended.** Urgent attempts now leave a quarter of the reserve to other queues.

**How it showed.** A new owner's repeats of a charge were refused, and the provider recovered just before the hold's time. Another object had a timer due, and hundreds of refunds whose repeats hung. They took every slot, so the hold expired without its last chance.
It happened both with inherited refunds and with [refunds whose answers had been let go](a-missed-answer-found-no-slot.md).

**Found by** a tester of the calls, by reading, and then shown in a unit test only.

**Cause.** Both sorts of repeat are urgent, and urgent attempts could use [the whole reserve](the-reserve-starved-a-retry.md).

**Fix.** Once only a quarter of the reserve is left, an urgent queue is treated like any other: it may start a call only while it has few under way (`Dispatcher`).
To hold back an urgent attempt is safe, because its timers wait for it without bound. Those of a last chance do not.

**Tests.** Both cases of `FailingKindTest.urgentRepeatsThatHangLeaveASlotForALastChance` were seen to fail without the fix.

**Cost.** Urgent attempts of one kind have a thirty-second fewer of the slots, so a backlog that hangs can take one more round of time-outs.

**What remains.** New calls that hang, or several queues together, can still take every slot. That is [the known issue](failing-calls-expire-approved-holds.md).

**A tester's attack, at e7fbcd98.** The tester killed an owner that had 9,000 hanging refunds and an unsaved approval, which the provider then refused until just before the hold's time. The hold was paid, and expired at 50b9371e, in one run each. Refunds whose answers had been let go were not tried.
