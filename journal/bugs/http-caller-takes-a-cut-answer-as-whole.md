# An httpCaller took a cut answer as whole

**How it showed.** An independent test of calls cut answers that had no length at every byte. For 27 of 72 places in JSON, and 20 of 57 in lines of JSON, the handler got a 200 with only the beginning.

**Cause.** The transport looked only at the last byte, and relied on a later parse, which an `httpCaller` does not make. Any type with "json" in its name counted.

**Fix.** A body proves its own end only if it parses as exactly one JSON value, and its type is JSON proper. Otherwise the attempt counts as cut, and is repeated. A body that fails to inflate does not parse either.

**Cost.** Such a body is parsed once more. A service that gives lines of JSON no length, chunks or `close_notify` is now asked again without end, as it was for any other type.

**Test.** `ResponseDecodingTest.anHttpCallersAnswerWithNoLengthIsWholeOnlyAsOneJsonValue`.
