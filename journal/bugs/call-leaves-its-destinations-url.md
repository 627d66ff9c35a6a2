# A call left its destination's URL

**How it showed.** In an independent test of the guards, a handler put two percent-encoded names into a path. With both as `..`, the service was asked to delete `/v1/buckets/`, with the destination's token.

**Cause.** Encoders leave dots alone, servers resolve them, and the check of a path looked only at its characters.

**Fix.** The turn that makes a call throws if a segment of its path is `.` or `..` (`CallPaths`). Encoded dots count, and so do segments that end at an encoded slash, a backslash or a semicolon, since servers differ. The error quotes no path, which may be users' text.

**Cost.** A program that wrote `/a/../b` must write `/b`, and one that sends an encoded `../` as a name must put it in the query. Calls that were stored before are sent as they are.

**Test.** `CallPathsTest`.
