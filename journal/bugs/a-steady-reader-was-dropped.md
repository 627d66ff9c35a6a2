# A steady reader was dropped after a burst

**Fixed,** but for slow readers of large messages. Pongs count as gains.

**How it showed.** In an independent test of clients, one turn sent a socket 14 MB. Clients that read 30 to 250 kB a second without a break were dropped after 10 to 13 s.

**Cause.** A second was gainless unless the kernel took more, which it does only in steps of some hundred kB. And no gain reset the count.

**Fix.** `Overdraft` also goes by what the pongs say is unread, and counts anew at each new low. It allows the time to read one message at 128 KiB a second, since no ping fits inside one.

**Cost.** A client that reads nothing stays for up to 14 s, not 6. Overdrawn sockets still go first when memory is short. A client that needs over 5 s more than that allowance for one message shows no gain, and is still dropped (`aSlowReaderOfLargeMessagesStaysToo`).

**Tests.** `SocketConnectionTest.aClientBeyondItsLimitStaysWhileOnlyItsPongsShowThatItGainsGround`, and for the other direction `aClientBeyondItsLimitIsDroppedIfItReadsLessThanItIsSent`.
