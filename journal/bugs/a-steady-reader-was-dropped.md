# A steady reader was dropped after a burst

**Fixed.** Pongs count as gains, and on Linux so does what the kernel sends.

**How it showed.** In an independent test of clients, one turn sent a socket 14 MB. Clients that read 30 to 250 kB a second without a break were dropped after 10 to 13 s.

**Cause.** A second was gainless unless the kernel took more, which it does only in steps of some hundred kB. And no gain reset the count.

**Fix.** `Overdraft` also goes by what the pongs say is unread, and counts anew at each new low. It allows the time to read one message at 128 KiB a second, since no ping fits inside one.

That still dropped a client which needed over 13 s for a megabyte. So each second Linux is asked whether it has sent the client anything. That counts as a gain until more has come for the client than its next pong could make up for.
On real nodes, readers of 30 kB a second then stayed for all of 80 s. One that was sent 50 kB a second more was dropped after 46 s, and one that read nothing after 22.

**Not chosen.** Pings would fit between a message's fragments, but every client would then have to join those.

**Cost.** A client that reads nothing stays for 14 s after its machine has taken its last byte, where it stayed for 6 in all. Overdrawn sockets still go first when memory is short. Without epoll only pongs count.

**Tests.** `SocketConnectionTest.aClientBeyondItsLimitStaysWhileOnlyItsPongsShowThatItGainsGround` and `aSlowReaderOfLargeMessagesStaysToo`, and for the other direction `aClientBeyondItsLimitIsDroppedIfItReadsLessThanItIsSent` and `butNotIfItIsSentMoreThanItCanHaveRead`. Only the run above asked a real kernel.

**Still open for slower readers.** In an independent test of that fix, readers of 8 and 15 kB a second who had 16 MB to read were dropped after 15 and 23 s. `SocketConnectionTest.andSoDoesOneWhoseMachineSeldomMakesRoom` is expected to fail.
Such a client's machine makes room in steps of about 100 kB, and between two steps it cannot be told from one that has stopped, which must be dropped. A longer wait only moves the line.
