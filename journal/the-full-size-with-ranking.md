# The full size, with hosts that are ranked

## The question

Among 309 hosts [the sale collapsed](where-the-time-goes.md), and never caught up. Among 33 it now [survives its owner's faults](the-best-host.md#among-33-hosts).
**Does it reach its full rate among 309 within 15 s, and again within 20 s of a power loss?** And do holds still expire wrongly, once watchers and providers have machines of their own?
No smaller fleet answers that: the packets of a write, the number of starved hosts and the owner's fan-in all grow with the size.
