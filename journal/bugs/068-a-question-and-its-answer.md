# A question and an answer that each fitted were never answered

**Conclusion.** The limit of 1 MiB applies to a message, a question and an answer each by itself.

**How it showed.** A question of 600 kB with an answer of 600 kB was parked, and blocked its pair for good.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** An answer carries its question back, and the limit was on both together.

**Fix.** `Correspondence` checks each value as it encodes it.

**Test.** `MessagesTest.aQuestionAndAnAnswerThatEachFitAreHandled`.

**Cost.** An answer's envelope may have 2 MiB, which is half of its turn's log entry.

**Review.** Five questions of the largest size, and then their answers, were parked, and handled in order after a takeover (`MessagesTest.theLargestQuestionsAndAnswersCanBeParkedAndRetried`).

**Without the fix.** With the limit put back on the question and the answer together, the test failed.
