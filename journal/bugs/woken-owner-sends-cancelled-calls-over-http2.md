# A woken owner sent cancelled calls over HTTP/2

**Found by** an independent test of calls. An owner was paused during a burst of 800 calls to a service with the protocol's default window. Its successor cancelled them, and 614 came from the woken owner 3 to 4 s after that was confirmed.

**Cause.** An attempt was decided when Netty took it. Its body then waited for the window, and Netty wrote it whenever that opened. Bytes behind a full socket waited likewise, over both protocols.

**Fix.** Each buffer between the decision and the wire:

| buffer | now |
|---|---|
| HTTP/2's windows, and Netty's queue before a full socket | A connection has no room while either holds anything back. Calls wait in the pool, undecided, and it dials another |
| the same, for a body over 8 KiB or over the window | All but its last byte is written. Once the kernel has that, the attempt is decided again (`LastBytes`). If it is unwanted, it waits, and times out |
| TLS | It keeps nothing past a flush |
| the rest of an upload that was answered early, over HTTP/1.1 | Its connection is closed. The next request used to queue behind it |
| the kernel | As before: a close or a time-out drops what it has |

**Weighed, and not built.** To reset the stream of an unwanted request. A lapse of half a second in the owner's confirmation could then cause hundreds of resets, for which servers hang up.

**What is left.** The one small request that finds a socket full has been decided, and is written when the socket drains. Nothing tells beforehand whether a socket has room, and neither TLS nor HTTP/2 lets it be taken back.

**Cost.** A large request takes one more write. A service with a narrow window gets more connections than before.

**Tests.** `WaitingBytesTest`. In the original case, none of the 800 came.
