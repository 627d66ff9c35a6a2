# One look at a socket read only some of its answers, and timers passed the rest

**Mended.** One look at a service's connection now reads all that has come.

**How it showed.** The thread for calls stood still for four seconds, while 400 answers of 4 kB arrived on one HTTP/2 connection. Up to 324 of their timers fired first.

**Found by** a tester of [the fix for such stalls](calls-thread-stalls.md), on real processes at fd075b4.

**Cause.** The probe and the last look before a time-out both rely on one pass over the sockets. Netty reads at most 16 buffers from a socket in a pass.

**Fix.** `Dialer` allows 1,024, which is more than the connection's window lets a server send.

**Test.** `DialerTest` checks only that setting, since a test cannot choose how much the kernel buffers. It was seen to fail with the setting taken out. The tester's case, on real processes, failed three times of three before and now holds.

**Cost.** A service that sends without pause can keep its thread for 64 MiB at a time, where it was 1 MiB.

**It had [a sibling over HTTP/1.1](one-look-missed-sockets.md),** which is mended too.

**A tester's attack, at 8f615c05.** The tester reran the case of 6,000 sockets once, and no timer passed its answer in its three rounds; nothing new was staged.

**A tester's attack, at e7fbcd98.** The tester reran the HTTP/2 case once, and it held. Its HTTP/1.1 neighbour held twice, after two runs beside another cluster in which too few calls had gone out to stage it.
