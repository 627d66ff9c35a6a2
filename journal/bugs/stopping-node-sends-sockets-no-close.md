# A stopping node sent its two-way sockets no close

**Fixed.** They get 1001, [as watchers do](stopping-node-sends-watchers-no-close.md).

**Found by** an independent test of deploys and upgrades, whose sockets ended with 1006 at each SIGTERM.

**The cause.** The code that says goodbye knew both kinds, but ran after the sockets' threads had stopped.

**The fix.** `SocketServer.close` has it run first. Both kinds share its one second, so a stop takes no longer at worst.

**The test.** `StoppingSocketsIT`.
