# Answers behind a lost packet

Among 309 hosts, [14,160 holds expired after a timely approval](where-the-time-goes.md#the-expired-holds). An independent test tried to repeat that on one machine, with every packet captured.

It judged 1,138,458 holds in 23 spells, at 400 to 4,000 a second. Links lost 2 to 15% of their packets or were narrow, and the owner was starved or stopped.

| holds that expired after a timely 200 | HTTP/2 | HTTP/1.1 |
|---|---|---|
| in all | 42,446 | 2,149 |
| the kernel had the answer, and all bytes before it, by the hold's time or 280 ms later | 0 | 0 |
| the node's window was shut for over 50 ms meanwhile | 0 | 0 |

**No answer that the node could read lost to its timer.** In the spell that was most like the fleet's examples, 310 of 334 answers had reached the kernel in time, but lay behind a lost packet of their connection. No program can read those.
Another test narrowed only the way to the provider. Its answers then waited in the provider's own socket, probably for acknowledgments that queued behind the node's calls. [Admission](admission-by-answers.md) now keeps that queue shorter.

**The fleet's own case is still not proved.** Nothing captured its packets.
