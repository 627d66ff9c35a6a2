# An early answer to an upload was never read

**How it showed.** In an independent test of what the code assumes of its libraries, a service refused uploads of 1 MB from their headers, and hung up. Ten calls that got 413 were sent 90 times.

**Cause.** Netty closes a socket when a write fails, with whatever it holds unread.

**Fix.** On HTTP/1.1 a failed write only bars the connection from reuse. The attempt ends by what is read: the answer, or the end of the connection. It costs one promise for each write.

**What remains.** Netty's HTTP/2 codec closes on a failed write by itself. Its calls then count as broken, so they are in doubt and repeated. An HTTP/2 service that refuses early ends only the stream.

**Test.** `ResponseDecodingTest.anEarlyAnswerIsReadThoughTheRequestCouldNotBeWritten`.
