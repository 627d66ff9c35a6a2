# A stopping node sent its watchers no close

**Fixed.** They get 1001.

**Found by** an independent test of the HTTP API, at 2a26d29. After a SIGTERM, browsers reported 1006, as after a crash.

**Cause.** Stopping a pusher's thread closed its channels.

**Fix.** `Watchers.close` closes each WebSocket first, and waits up to a second for that. Only posting the closes failed one run in two, since Netty closes a stopping thread's channels before it runs its tasks.

**Cost.** None measured. A watcher that has not read its last message has no room for the frame, and still sees 1006.

**Test.** `WatchersTest.aStoppingNodeSaysThatItIsGoingAway`.
