# One broadcast dropped most sockets

**Fixed.** A frame is charged once, however many sockets have yet to write it (`SharedFrame`).

**How it showed.** In an independent test of clients and sockets, one message of 500 kB cut 650 of 1,000 steady readers.

**Cause.** Each socket charged its thread for the whole of the shared buffer.

**Fix.** Besides the rule above, `FrameWriter` encrypts one record at a time, so TLS makes no whole copy for each.

**Cost.** A write to the kernel for each 64 KiB, or 16 KiB with TLS. It was not timed.

**Test.** `SocketConnectionTest.aBroadcastIsChargedOnceHoweverManyHaveYetToReadIt`.

**Not settled.** The case that first showed it failed once after the fix, on four cores that two other clusters shared: no socket was closed, but no guest had the message after 40 s.
A copy that also printed the kernel's queues then ran alone, and all 1,000 got it. The case's thousand threads may have starved, but that was not shown.
