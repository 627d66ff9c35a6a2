# Short stalls added up, and shut a neighbour

**Found by** an independent test of calls. An owner was stopped for 120 ms in every 320 while one show sold through a distant HTTP/2 provider. Afterwards one unanswered charge shut another show for 11 s, or for 32 s after longer throttling.

**Cause.** Each stall that ended with much to read added to the time for which an answer may be in transit. A busy connection is never seen to drain, so the sum had no bound.

**Fix.** An answer comes behind all that was written before its request. So each one cuts the sum down to its own age (`Transit`).

**Weighed, and not built.** To forget stalls when a ping is answered. A server may put that reply ahead of the answers that its socket has no room for.

**Cost.** A server that lets new answers pass old ones behind a full socket is allowed only 750 ms and their age.

**Test.** `TransitTest.butTheyDoNotAddUpWhileNewRequestsAreAnswered`.
