# Dropped refunds still starved charges at a provider with no keep-alive

**Mended,** by [the second fix for dropped refunds](dropped-refunds-slowed-the-dials.md).

**How it showed.** A provider hung up on each refund, and closed its connection after each answer. Over 1,900 of 2,000 holds expired in each of two runs, most of them before their charges had been sent.

**Found by** a tester of the first fix, on real processes. It was a gap in that fix, and fd075b4 had it too.

**Cause.** The first fix excused a hang-up only while the service also hung up on connections that it had answered on before. Without keep-alive there are none, so each refund slowed the dials.

**Fix.** `HangUps` goes by the call's path, and not by the connection's age.

**Test.** `HangUpsTest` checks that rule. Only the tester's case, on real processes, had a provider without keep-alive.

**Cost.** That of [the second fix](dropped-refunds-slowed-the-dials.md).
