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

## The whole cost, which misses the mark

Two runs at cd9bc481, of 6,000 holds a second on five nodes and ten cores, with a profiler on. One had 5,400 tickets a second and the other none. They ran 17 minutes apart, and each only once.

| cores | loops | workers | logs | store and drains | compactions | young collections | all but the compilers |
|---|---|---|---|---|---|---|---|
| with tickets | 1.99 | 1.56 | 0.70 | 0.31 | 0.26 | 0.13 | 5.62 |
| without | 1.90 | 1.19 | 0.68 | 0.24 | 0.06 | 0.04 | 4.82 |
| µs a ticket | 17 | 69 | 4 | 13 | 37 | 17 | **148** |

So the 70 is missed. Carrying and logging a ticket now cost about 20 µs, and the show's own thread 6. The rest is a cold object's: its load takes up to 28, of which 18 are RocksDB's seek, and its first turn 15.
A new account writes six rows or so, on each of three replicas, and compactions write them again. The next design to try is one row for all of a small object, read by a point lookup. It has not been built: [images of evicted objects](loading-without-the-store.md) made it needless.

On the show's thread, receipts took 3% of the full sale, mostly in cache misses. Looking all of a turn's messages up first, in one short loop, took their time from 15% of `Show.hold`'s to 10% in `simulate engine`.

## Transfers

The transfers example on three nodes, with 20,000 accounts of which one has 8% of the traffic. A transfer is timed until its receipt is filed. The builds took turns, and the money added up each time.

| | 2a26d29 | now |
|---|---|---|
| 256 at once: transfers a second | 3,998; 8,879; 9,073 | 9,292; 11,399; 10,220 |
| their p99, ms | 171; 72; 55 | 58; 48; 49 |
| their CPU, µs each | 842; 583; 564 | 574; 567; 620 |
| one at a time: p50, ms | 3.4; 3.1; 4.3 | 3.9; 2.8; 4.1 |
| one at a time: p99, ms | 8.5; 5.8; 9.7 | 12.5; 6.0; 15.6 |

The first run of "now" was before gathering, which transfers do not use. The last row is worse in all three pairs. Each figure rests on under ten slow transfers, so that is not settled.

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
