# A document could never be opened again

**Fixed.** The example sends a newcomer the stored updates in pages, and reads what 0.1.0 has stored as it is.

**How it showed.** In an independent test of clients and sockets, 24 editors of a document of 250 kB reconnected together. Every later handshake got 500.

**Cause.** Each left a whole state. A newcomer was sent them all in one turn, which may write 4 MiB, and only a newcomer who had got them could replace them.

**Fix.** A page has about 1 MiB. The next follows when the editor answers a query of awareness, or after two seconds. A state that equals the last update is neither stored nor passed on.

**Cost.** A round trip for each page. Editors whose states differ still leave a copy each, until the next newcomer. A document that has grown beyond its stated 1 MiB is sent whole, but an editor's state is then too large a message, and closes its socket.

**Not chosen.** Asking only one newcomer for its state would lose the others' offline edits.

**Test.** `DocumentTest`.
