# A pause put charges that had never left in doubt

**Found** at 2d95dd09 by an independent record of clients' requests, in a storm with seed 278495012.

**How it showed.** In a flood over HTTP/2, an owner stood still for 15 s, and kept its show. 124 holds were then found held with no cause of doubt. Those that were examined were 12 to 19 s late, and most of them were first charged 12 s after their time.

Alone, it takes a provider that ignores handshakes, and a pause of one second. All 20 holds were still held 15 s after their time, in two runs of two, though no byte had reached the provider. Without the pause all 20 expired.

That breaks P22 and P124. A wait for a connection could be called an attempt, but an attempt is one request (P73), and no 200 can have been missed.

**Cause,** by reading. `Attempts.noticeStall` doubts all that is under way, and that includes the calls which only wait in the pool for a connection or a stream.

**Fix.** A stall doubts only the attempts whose requests have begun to be written, which the transport says just before it writes. It costs nothing.

**Tests.** `StallsTest.aCallThatOnlyWaitedForAConnectionIsInNoDoubt`, and [a-pause-doubts-charges-that-never-left.py](../../faults/outside/mended/a-pause-doubts-charges-that-never-left.py).
