# One broadcast dropped most sockets

**Fixed.** A frame is charged once, however many sockets have yet to write it (`SharedFrame`).

**How it showed.** In an independent test of clients and sockets, one message of 500 kB cut 650 of 1,000 steady readers.

**Cause.** Each socket charged its thread for the whole of the shared buffer.

**Fix.** Besides the rule above, `FrameWriter` encrypts one record at a time, so TLS makes no whole copy for each.

**Cost.** A write to the kernel for each 64 KiB, or 16 KiB with TLS. It was not timed.

**Test.** `SocketConnectionTest.aBroadcastIsChargedOnceHoweverManyHaveYetToReadIt`.

**The case was held up by its own threads.** It has a thousand, and after the fix it failed on shared cores: no socket was closed, but no guest had the message after 40 s.
In a run that passed after some 25 s, it used 56 s of CPU while 58 to 77 MB lay unread in its own kernel buffers.
An independent test replaced it with one thread, for the same guests, pace, size and limit, and that was checked apart from its author. All 1,000 got the message in 3.6 s, and on 0.1.0 it saw 732 ended. Unlike the first, it stops watching a socket that has the whole message.
