# A stranger who cancelled the handshake passed for a member

**Fixed.** `Handshakes` now asks for the other side's certificate before it hands a connection on.

**How it showed.** A review sent the coordinator's ports fourteen bytes: the TLS alerts `user_canceled` and `close_notify`. The leader started a thread for that connection, and logged an error with a stack trace.
The connection was closed by then, so the stranger could neither say nor read anything, and the members went on electing. But it had passed the [guard](076-stranger-stops-elections.md).

**Cause.** The JDK's `startHandshake` returns normally when the other side cancels. For the same reason, the test that a member gets through a full port would have passed for a member that was turned away. It now asks for the certificate too.

**Test.** `StrangersTest.aStrangerWhoCancelsTheHandshakeIsNotTakenForAMember`.

**Cost.** None.
