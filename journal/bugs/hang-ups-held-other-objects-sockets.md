# Clients that hung up held back every socket of their node

**Fixed.** [An earlier fix](large-messages-closed-sound-sockets.md) had caused it, and 0.1.0 does not have it.

**How it showed.** In an independent test of the clients, 300 guests of one slow object were being slowed, and hung up. For 21 to over 95 s no other object's socket on that node was read, and every handshake got 429.

**Cause.** What a client sent before it hung up cannot be held back, and goes into a reserve. That was counted as a debt of the room that all objects share, so none had any until the slow object had worked it off.

**Fix.** The reserve is counted apart. In the tester's case the longest echo of another object is now 0.5 s, and no handshake is refused.

**Cost.** The reserve is half as large again, so that one object may hold as much as before. While one has used it up, another that is itself being slowed has none.

**Test.** `SocketStoriesTest.whatClientsLeftBehindAsTheyHungUpHoldsUpNoOtherObject`.
