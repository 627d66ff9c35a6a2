# Each takeover puts off a dead socket's close

**Open.** No fix has been tried.

**How it shows.** An independent record of clients' requests had closes that were handled 26 to 39 s after their node's death, where 20 are promised. The object had changed hands meanwhile.

**Cause.** Each ownership counts a session's silence from zero. Since [that count is 13 s](returning-owner-closes-healthy-nodes-sockets.md) and no longer 10, one takeover can be enough.

**What would fix it.** Storing the entry node's run, or the seconds of silence, in the session's row, which needs a new format.

**Test.** `SocketStoriesTest.aTakeoverDoesNotPutOffTheCloseOfADeadNodesSocket` is expected to fail.
