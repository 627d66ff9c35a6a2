# A compressed approval was never read

**Fixed.**

**How it showed.** A provider compressed its answers with gzip. It approved a charge again and again, and the hold expired.

**The cause.** A request with no `Accept-Encoding` accepts any coding. Calls sent none, and decoded none.

**The fix.** Calls send `Accept-Encoding: identity`. Answers are a few dozen bytes, so asking for gzip would gain nothing. A proxy may compress anyway, so `gzip` and `deflate`
are decoded too (`ResponseBody`). Each 4 KiB of output passes the bounds of any body: 1 MiB, and the room that answers have. A body that does not decode is passed on
as it came, so a service with a wrong label keeps working, and a damaged body is not JSON and is asked for again.

We did not use Netty's decompressors. Each protocol has its own, and they fail a body whose label is wrong.

**The tests.** `MisbehavingServiceTest.aCallAsksForAnAnswerThatIsNotCompressed` and `anAnswerThatIsCompressedAnywayIsReadWithinTheBoundsOfAnyOther` failed without the fix, on all four wires.
