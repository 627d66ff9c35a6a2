# A full provider that hung up on a few calls met a storm of dials again

**Mended,** by [the second fix for dropped refunds](dropped-refunds-slowed-the-dials.md).

**How it showed.** A provider served 100 connections, closed any more, and hung up on one call in twenty. It turned away 202,472 and 143,363 connections in two runs, and 3 and 1 of 8,000 holds expired. At fd075b4 it turned away 555, and all were paid.

**Found by** a tester of the first fix, which had caused it, on real processes.

**Cause.** Each hang-up on an old connection excused the new ones that were closed, so [the limit on dials](a-storm-of-dials.md) never applied. Each dial that was turned away failed a call, and lengthened its back-off.

**Fix.** `HangUps` excuses only a path on which connections are closed again and again while another is answered.

**Test.** `HangUpsTest` has that rule's limits. Only the tester's case, on real processes, showed the storm itself.

**Cost.** That of [the second fix](dropped-refunds-slowed-the-dials.md).
