# A returning crowd never got back in

**Fixed.** A handshake that nobody waits for does nothing, and a crowd's excess is refused at once.

**How it showed.** In an independent stress test, 6,000 guests of a killed node reconnected. 2,000 got in, and then not one more.

**Cause.** A handshake that had got its 503 stayed in the queue and ran. Every new one waited out its deadline behind those.

**Fix.** `InputQueue` sends the close of no socket in its place. While 64 handshakes of a session wait, the oldest for a second, others get 429.

**Cost.** During a takeover, the 65th guest must try again.

**Test.** `SocketStoriesTest.aCrowdThatStandsTakesNoMoreAndThoseWhoGaveUpAreNotLetIn`.
