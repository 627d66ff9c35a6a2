# A whole answer from a stock HTTPS server was never taken

**A number that white space follows is now taken. An empty body or a bare number cannot be, and is parked.** It was caused by [distrusting answers that may be cut off](a-cut-answer-was-taken-whole.md). Nothing is misread.

**How it showed.** Found by a tester of that fix. Python's own server gives no length and no `close_notify`. Its `12500` with a newline, and its empty 200, were asked for again without end.

**Cause.** White space after a number shows its end, but was skipped. An empty body shows nothing.

**Fix and test.** Such white space now counts as an end. That case of `CutAnswersTest.orIfItShowsItsOwnEnd` failed without it.

**The rest** has the very bytes of a cut answer, so to take it would bring back a wrong value. It was asked for without end. After 100 such answers, or about five minutes, the call is now parked with that reason, as one with an oversized answer is (`UnusableBody`).
A call with a deadline expires instead. The cure is the service's: it must give a length, unless the answer is declared as `Void`. `UnprovenAnswersTest.theCallIsParkedAndARetrySendsItAgain` fails without the parking.

**Cost.** If a gateway really cuts every answer off in this way for five minutes, an operator must retry those calls. The ten tries of an oversized answer seemed too few for that reason.
