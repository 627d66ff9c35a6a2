# Links between nodes

**The problem.** Every hold crosses a link twice, and a forwarded one four times. Links are also
how a node learns that a peer has died. The protocol tolerates lost, late and repeated frames, so a
link owes it only three things: no damaged frame, no frame from the wrong node, and no long wait
on a connection that is dead.

**On the loop.** Links are channels of the node's own event loop. A thread of their own would cost
two hand-offs for each round trip, on the one path that every reply waits for. The price is that
framing and checksums use the busiest thread, so they are done once for each burst: all frames to
one peer share a packet, a CRC32C and a system call.

**One connection for both directions.** The simplest design has each node dial its own and only
send on it. Then no reply can carry TCP's acknowledgment, and bare acknowledgments add packets,
which is what costs CPU between machines. Sharing brings the problem of two nodes dialling at once.
We do not negotiate: both ends rank their open connections by the same rule (latest run, then the
one that the lower name dialled, then the newest), send on the best, read them all, and let the
loser close for lack of use.

**The header has its own checksum.** With a single checksum after the length, one flipped bit in
the length makes the reader wait for up to 16 MB, while the peer's pings keep the connection looking
alive.

**Pings, not TCP's timers.** `TCP_USER_TIMEOUT` and keep-alive settings are not available with NIO,
and say nothing about a peer whose kernel answers while its process is frozen. So each end pings
after 250 ms with nothing to send, and drops the connection after 2 s of hearing nothing. A dial
gives up after 1 s and starts over. Neither ever reaches the long steps of TCP's back-off, so a
healed partition is usable within about two seconds however long it lasted. Silence is counted in
ticks and not by the clock, or a node waking from a pause would blame all its peers. Takeover does
not wait for any of this: replication's heartbeats are quicker.

**Closing on purpose is not an alarm.** A closed link starts a takeover, and a killed process
closes its sockets just as a tidy one does. So an unused connection says goodbye first, and reads
on until the other end has said it too. That also means that closing loses no frame.

**Bounds.** A link reports that it has no room at 2 MB of backlog, which turns new requests away
where they enter. It drops frames at 24 MB, but replication's only at 48 MB: if forwarded requests
could crowd out appends and heartbeats, an overload would turn into a takeover. Before its handshake
a stranger can make the node buffer about 1 KB, for 2 s.
