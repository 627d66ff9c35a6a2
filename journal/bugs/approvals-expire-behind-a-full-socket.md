# Approved holds expired behind a full socket

**How it showed.** An independent test of calls stopped an owner for 241 ms, while an HTTP/2 provider wrote 5,020 approvals to a link of 16 Mbit/s. The last twenty holds expired, 210 ms after they were approved.
[Three holds in a fleet](../an-approval-in-the-network.md) had gone the same way, by this cause or by a lost packet.

**Cause.** One look at a socket passed for proof that no answer had been written. The owner's own closed window was keeping them at the provider, and a stall under 300 ms set off no detector.

**Fix.** The transport says how long an answer may have been on its way, and a timer that guards an attempt under way waits until the sockets have been read that long after its time (`Watermark`, `Transit`).
That is 300 ms for any connection, which covers one lost packet. An HTTP/2 socket that held 32 KiB at one look counts as unread from the look before, until a second ping has come back with little ahead of it.
The wait ends at 750 ms, and the lack of evidence then counts as silence. So it causes no doubt, and the hold expires within its second. [The node's own stalls now lengthen it](one-stalled-thread-made-holds-late.md).

**What else was considered.** Treating a full socket as a stall would put calls in doubt for a cause that the contract lacks. A ping for every timer would look like abuse to servers that count pings.
A pause for each question makes the timers of a busy object twice as late, so a question names the timer's own time, and the waits overlap.

**What remains.** An answer that the network withholds for longer than those waits, as after two losses of one packet.

**Cost.** A time-out whose call is unanswered fires 300 to 750 ms after its time, and its object's later timers wait behind it. An answer that is written during that wait still counts.

**Tests.** `AnswersInTransitTest` and `TransitTest`.
