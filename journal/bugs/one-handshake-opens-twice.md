# One handshake opened two sockets

**Fixed.** A session's row stays for longer than its handshakes are sent (S3).

**How it showed.** An independent record of clients' requests had 14 of 300 opening turns saved twice, 14 s apart, after their entry node was cut off for 13 s.

**Cause.** The node had not heard that its session was stored, and went on sending the handshake for 20 s. The owner deleted the row after 10. A later owner took the repeat for a new session.

**Fix.** A silent session is marked as given up, and its row goes only after 24 s of silence under one owner. A handshake that was refused, or whose client has left, is sent as an input that does nothing. So the last copy leaves its node within two deadlines, 20 s.

**Cost.** One more small write for each session. An object that only had visitors is listed for 14 s longer.

**What stays, from reading only.** The forwarder ends overdue requests at its tick. A node that wakes from a pause of over 24 s, and learns of a new owner before its first tick, could send an old batch once more.

**Test.** `SocketStoriesTest.aHandshakeWhoseAnswerWasLostRunsOnceThoughItsSessionEndsAndTheOwnerChanges`. Its first form lost only the stream, and passed without the fix, since the receipt had come.
