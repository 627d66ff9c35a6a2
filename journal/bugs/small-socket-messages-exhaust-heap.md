# Small messages exhausted the heap

**Fixed.** Bytes are decoded only while there is room for their messages.

**How it showed.** In an independent test of clients and sockets, 1,300 guests of the chat each sent 7,000 tiny messages, and a node with 256 MB died.

**Cause.** A full window stopped reading, but not decoding, and a frame of 8 bytes takes many times that on the heap. Nothing counted the messages on their way to the node's loop.

**Fix.** `FrameDecoder` stops at a full window, or when those messages take an eighth of their thread's memory. The rest waits as bytes, which were always charged. A client that has hung up cannot wait, so its messages may take a quarter, and beyond that are lost with the socket.

**Cost.** Two more atomic additions for each message. It was not timed.

**Tests.** `SocketConnectionTest.smallMessagesAreDecodedOnlyAsTheObjectHandlesThem` and `aCrowdIsDecodedOnlyAsFastAsTheNodeTakesItsMessages`.
