# Inherited charges waited behind new ones

**Found by** an audited sale, in which 105,042 holds stayed held past their time at a healthy provider. The cause was inferred, and then shown in a test: after a takeover in a crowd, charges came 19 s after holds of 10 s.

**Cause.** A new owner's calls were all a backlog. While writes wait for room, a backlog has a 256th of the slots, and those calls are in doubt, so their holds could not expire either.

**Fix.** An inherited call that is younger than two time-outs counts as new. It keeps its place ahead of later holds, and [admission counts it](../admission-by-answers.md).

**Cost.** A new owner that inherits a queue refuses holds until that is short enough.

**Test.** `CallDebtTest.aNewOwnerChargesWhatItInheritsBeforeItIsOverdue`. The full sale was not run again for this.
