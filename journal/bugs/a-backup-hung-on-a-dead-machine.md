# A backup hung on a dead machine

**Fixed.** Every operator's command gives up an answer of which nothing has come for 15 s. A backup then starts over.

**How it showed.** Found by a tester of the operator's commands. A node's packets stopped in the middle of a chunk, as in a power cut. Its shards were taken over, but the backup neither finished nor failed.

**Cause.** The JDK's time-out for a request ends with the answer's head. The body had no limit, and TCP does not notice a dead peer to which it has nothing to send.

**Fix.** `TimedBody` times the silence between a body's parts. A limit on the whole would have failed a backup over a slow link. The Java client's time-out already covered its bodies.

**Test.** `HttpTest.anAnswerThatFallsSilentInItsBodyTimesOut`.

**Cost.** None.

**Without the fix.** With the JDK's own reader of bodies put back, the test hung until its limit of a minute, and failed.

**A tester's attack, at fd075b4.** It held. Backups finished through pauses, kills and wipes (two started over once), and over links of 2 and 8 Mbit/s, so the limit on silence fails no slow link. The tester did not rerun the dropped packets of the first case.
