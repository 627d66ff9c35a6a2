# A whole answer from a stock HTTPS server was never taken

**Fixed for a number that white space follows, and open for an empty body or a bare number.** It was caused by [distrusting answers that may be cut off](a-cut-answer-was-taken-whole.md). Nothing is misread.

**How it showed.** Found by a tester of that fix. Python's own server gives no length and no `close_notify`. Its `12500` with a newline, and its empty 200, were asked for again without end.

**Cause.** White space after a number shows its end, but was skipped. An empty body shows nothing.

**Fix and test.** Such white space now counts as an end. That case of `CutAnswersTest.orIfItShowsItsOwnEnd` failed without it.

**What is open.** The rest has the very bytes of a cut answer, so no fix is possible that does not bring back a wrong value. Have the service give a length, or declare the answer as `Void`.
`CutAnswersTest.anEmptyAnswerIsTakenFromAServiceThatNeverSendsCloseNotify` is expected to fail.

**Cost.** None.
