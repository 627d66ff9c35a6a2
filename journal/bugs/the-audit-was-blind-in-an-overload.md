# The benchmark's audit was blindest in an overload

**Found by** a review of the project's records, and of full sales under faults.

**How it showed.** A sale with four faults had 25 wrong answers, of which 23 were not kept, so nobody knows what they were. Sales in which a quarter of a million holds expired uncharged, at a healthy provider, passed as "every answer right".

**Cause.** Only the first 20 explanations were kept, and most checks had no kind. No check asked whether an expired hold had had its chance, or whether a sale came back.

**Fix.** Every wrong answer has a kind, is counted under it, and is written to `wrong.txt`. A hold that expires before its charge reaches the provider is wrong, unless the provider was down or a majority away within its time. A sale with events ends with four verdicts on its comeback.

**Cost.** A collapsed sale's complaints take a few hundred bytes of memory each.

**What is left.** Any 250 ms without an answer still excuses a late hold that had an attempt under way. The history check sets no bound on refusals, and times no hold while a clock is wrong.

**Tests.** `ReportTest.everyWrongAnswerIsCountedAndKeptUnderItsKind`, `ExpiryAuditTest`'s two on an expiry with no charge sent, and `ComebackTest`.
