# A busy sender's messages leave together

**Decision.** An object that sends over 500 messages a second has them gathered, for 20 to 30 ms or until there are 128. Their receivers log them at leisure, and the sender takes their receipts once a tick.

## The problem

The sale sends 12,000 tickets a second from one show to mostly cold accounts. One cost 270 µs at 2a26d29. It must cost 70, and the aim is 30.

With [messages in their sender's queue](messages-in-their-senders-queue.md), `simulate engine` put a ticket at 17 to 30 µs, on one thread. On five real nodes it cost 228.
The difference is that each ticket came alone. It woke a loop, a worker and three logs, and every one of them found its caches cold.

## How it was measured

The machine was shared, and two runs differed by more than a ticket costs. So the variants took turns within one run, 0.7 s each by the wall clock, and the CPU of each kind of thread was summed for each variant.
One variant dropped each message and faked its receipt, which gives the zero. These figures leave out the collector, drains, compactions and the sender's own turn. The code is at 937a99f2.

**First trial:** five nodes on ten cores of their own, 3,600 tickets a second, and 1,000 holds a second on other shows. Each variant had nine turns.

| variant | loops | workers | logs | store | cores | µs a ticket |
|---|---|---|---|---|---|---|
| each batch's messages leave at once | 2.06 | 1.12 | 0.74 | 0.20 | 4.13 | 228 |
| the receiver logs at leisure | 1.85 | 1.10 | 0.63 | 0.18 | 3.76 | 125 |
| they leave every 10 ms | 1.87 | 0.99 | 0.64 | 0.20 | 3.71 | 111 |
| they leave every 30 ms | 1.83 | 0.91 | 0.63 | 0.20 | 3.56 | 69 |
| every 30 ms, and at leisure | 1.78 | 0.92 | 0.62 | 0.19 | 3.51 | 56 |
| no ticket is sent | 1.78 | 0.71 | 0.67 | 0.15 | 3.31 | |

The logs' column shows the noise, some 0.05 cores or 15 µs. Gathering halves even the workers' part, though they run the same turns.

**Second trial:** twice the load, on crowded cores that could not carry it, so only the order counts.

| variant | cores |
|---|---|
| at once | 3.56 |
| gathered | 3.22 |
| and receipts once a tick | 3.14 |
| and at leisure | 2.96 |
| no ticket is sent | 2.86 |

## Who does not wait

| | why |
|---|---|
| a sender below 500 a second | It has nobody to share with. |
| questions, answers, and what a message's handler sends | An exchange with 100 messages outstanding would be held to 4,000 a second. |
| more than about eight messages, or 4 kB, for one receiver | Its flight would fill. It shares a batch anyway. |
| any message, while the outlet is crowded | Waiting holds room. |

The price is that a busy sender's message is handled up to 30 ms later. A read of its receiver does not wait for the leisure, since it hurries the entry.

## Wrong guesses

- **That messages needed frames of their own.** The forwarder already puts a burst's notes for a node into one frame. An errand for each shard's messages would not help either: 128 tickets go to 80 shards.
  So each message still has an entry in its route's map while it is in flight. That was not built, nor measured against.
- **That leisure alone would do,** since it delays nothing. It spares the loops and logs, but not the workers.
- **That any message makes its sender busy.** Retries to blocked receivers then delayed the same sender's one new message, which `ReceiversApartTest` caught. Only those that can wait count.
