# Approved holds expired among 309 hosts

**Open, and not reproduced.** The contract allows it if the network withheld the answers, which is likely and not proved.

**Found by** the audit of [a sale among 309 hosts](../where-the-time-goes.md#the-expired-holds), whose providers' machines were starved.

**How it showed.** 14,160 holds expired though the provider had written its approval in time, in the examples by 1.6 to 1.8 s. Nobody recorded when each answer arrived.

**What was tried.** [An independent test](../answers-behind-a-lost-packet.md) captured every packet of 1.1 million holds on one machine. Holds expired after a timely 200 only where the node's kernel did not have that answer in order.
[A later sale among 309 hosts](../the-full-size-with-ranking.md), whose providers had machines of their own, had no wrong answer.

**Test.** None. [The fault model](../../docs/fault-model.md#its-limits) has the limit for an answer that the network withholds.
