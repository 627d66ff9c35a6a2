# A slow reader was cut off

**Fixed.** A client is judged by its progress, before a close and after it (`Patience`).

**How it showed.** In an independent test of clients and sockets, a client that read 3 MB at 150 kB/s lost a third of them, and the close's code. With no close, one that read 30 kB/s was dropped after a minute.

**Cause.** The node hung up five seconds after it had queued a close. Only frames from the client counted as life, and the ping waited behind all the messages.

**Fix.** A ping follows every 32 KiB of messages. Its pong is progress, and so is room in the kernel, and any byte from an open socket. A client has 60 s for its next step, and a second more for each 2 KiB that it must read first. After a close it has 5 s in place of the 60, once it owes no pong.

**Cost.** A ping and a pong for each 32 KiB. A client that vanishes in a message of 1 MiB keeps its place for up to ten minutes.

**Not chosen.** Counting from when the close was written: the kernel, or a proxy, may then still hold minutes of reading. A small send buffer, as watchers have, would slow distant clients.

**Tests.** `SocketConnectionTest.aCloseWaitsForAClientThatReadsOn` and `aClientThatOnlyReadsStaysUntilItStops`.
