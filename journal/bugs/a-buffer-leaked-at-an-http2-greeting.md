# Netty reported a leaked buffer from an HTTP/2 greeting

**Open, and not reproduced, so it has no test.** No wrong answer is known to have come of it.

**How it showed.** Nodes logged Netty's warning of a leak, with a trace through `Http2Streams.widenWindow`. That runs once for each connection to a service, and has Netty write a frame of 13 bytes. Our code never holds that buffer.

**What was tried.** We tracked every buffer, with `-Dio.netty.leakDetection.level=paranoid`, and listed those still open after each case. A leak that we planted was found, and no other.

- About 3,000 connections, with and without TLS, went to a server that greeted late, allowed no streams, sent `GOAWAY` or a bad frame, and then closed, reset or half closed.
- About 1,200 carried bursts of calls to a server that hung up, turned connections away or stopped. In both cases the transport was closed with calls under way.

Three real nodes also rehearsed over HTTP/2 with that setting, and logged no leak after forced collections. Nor did they in a sale of 100 holds a second for 90 s, in which the owner was paused twice and the provider went down. Nodes that were cut off were not tried.

**If it shows again,** keep the whole warning, and run the node with that setting, which adds where the buffer was last used.

A later sale with that setting had all its traffic cut for 20 s, and logged no leak either. It was starved of CPU and lasted about three minutes, so that says little.
