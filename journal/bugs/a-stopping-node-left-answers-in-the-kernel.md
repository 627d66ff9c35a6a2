# A stopping node exited while its answers were still in the kernel

**Fixed.** The drain counts a connection as done only when the client has closed it, or its machine has acknowledged all that was sent.

**How it showed.** Found by a tester of the core. A slow reader had a listing and a hold in hand at the SIGTERM. The node exited with both answers in its socket's buffer, the client pipelined a third request, and the reset destroyed the hold's 201.

**The cause.** `HttpConnection.isDone` was true once all had been handed to the kernel.

**The fix.** `ClientSocket.hasDeliveredAll` asks Linux whether the end of the output has been acknowledged. Waiting for every client to close would be simpler, but a pool that does not watch its idle connections would then make each stop take its full time. Without epoll that is what happens.

**The test.** `HttpServerTest.aDrainDoesNotEndWhileAnAnswerIsStillInTheKernel`, which was seen to fail without the fix.

**The cost.** A slow or vanished client keeps a stopping node for up to three and a half seconds. One that needs longer than that can still lose its answer, and must repeat the request with its key.

**What is open.** [A script](../../faults/outside/open/a-slow-reader-loses-its-answer.py) shows that loss, and is expected to fail. A reader of 5 kB a second got 27 kB of 106, and never the 201 of its saved hold. A quick one got all.
A longer wait would only move the line, and an endless one would let any client keep a node from stopping.

**What was tried.** The kernel goes on delivering for a process that has exited, until the client's next byte draws a reset. So we attached a socket filter that cuts each incoming packet to its header, which keeps the acknowledgements and drops the bytes.
On bare sockets, a slow reader that spoke after the close then got all of 100,000 bytes, against 4,096 without it. But that was as root. For an ordinary user Linux 7.3 refuses a filter on a TCP socket, and a node should not need privileges, so we did not build it in.
The script still shows the loss now that pipelined changes run one at a time.

**A tester's attack, at 32e6737.** The tester reran the first case, whose slow reader now got both answers and a clean end, and none of the pipelining connections in its six stops was reset; the tester did not try TLS or a node without epoll.

**Why no fix is possible.** A node must exit within 7 s (P50), and a reader can need any time. What it has not read by then lies only in the kernel, which answers any byte for a closed socket with a reset (RFC 1122, 4.2.2.13).
So something of the node's must keep the socket open, which is not to have exited: a service manager or a container ends a child too. The change is saved, and a repeat under its key gets the answer.
