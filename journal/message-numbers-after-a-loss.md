# Message numbers that survive a loss

**Decision.** A message's number is its sender's tenure and a count within that tenure. The receiver stores the highest number that it
has accepted from each sender. Each attempt names its predecessor, which is the last earlier message between the two objects that is
still open. After `accept-loss`, what was lost stays lost, but nothing sticks and no new message is taken for a repeat.

## The problem

Messages were numbered 0, 1, 2 for each pair, with one count at the sender and one at the receiver. An accepted loss sets one of
the two back. A sender that went back used its numbers again, and the receiver acknowledged the new messages and dropped them. A
receiver that went back waited for ever for a message that the sender had forgotten. An outside check bought five tickets after a
loss: none arrived for one pair, and two for another.

Nothing of ours had noticed, because the simulator's checks forgive no loss and so its seeds had none. `simulate --losses` now has
them. With the old numbering, 40 of its first 40 seeds failed.

## Options

These were weighed, not measured.

- **Keep the counts, and let the two sides agree on new ones after a loss.** A gap would then say exactly how many messages were
  lost. But it needs a second protocol that runs once in years, and every send reads a count from the store.
- **Number by pair of shards.** A later split of a shard would leave gaps that never fill.
- **Number by tenure.** An epoch lives in the coordinator, so it rises even when the data goes back. Sending reads nothing, and writes
  one key less. The price is that numbers have gaps, so nobody can tell which messages were lost.

We took the last. The report of a loss therefore names shards and not messages, and says so. The runbook lists what to reconcile.

## The predecessor must not be stored

A predecessor that was stored with the message could name one that the receiver has since lost. So it is worked out at each attempt.
A pair's messages leave in order, which makes the predecessor simply the last lower number in flight.

The exception is a message that was set aside to make room in memory. It is open, and not in flight. With dense numbers the receiver
noticed the gap. Now the sender has to, or the later message would overtake it and make it look like a repeat. A set of such pairs
could be as large as the backlog, so `StuckRows` has a Bloom filter, and a pair that is in it sends nothing until the rows
return. With that check taken out, 12 of 40 seeds lost a message.

## What else counts upward

| what | after a loss or a restore |
|---|---|
| an object's life | It could go back, and an answer for a later life was then looked up under a name that no handler has. It was parked, and held up all later answers from that object. It is now dropped |
| questions | An asker could be given the answer to a question that it had lost. In the transfers example, a refused credit would then return money that was never taken. `AskedQuestions` drops such answers, for one small write with each question and no read |
| Larkfield's hold ids | They were `h` and a version, and versions repeat. The buyer of a lost hold could have released someone else's, and the provider would have matched an old refund to a new charge. They now end in `Context.timeline()` |
| calls' idempotency keys | They needed nothing, since each tenure draws a random series |
| request keys' generations, timers, the indexes' floors | They are in the same log as the rows that they describe, and go back together with them |
| epochs in maps | A record's version and epoch rise through a loss. A restored cluster has a new id, and clients' maps hold no epochs |

For hold ids we first meant to add the time of day to each. That would have made every hold's entry, reply and charge larger, to guard
against something that most clusters never see. A timeline is empty until the first loss or restore. It includes the cluster's id,
because two restores of one backup have the same epochs.

## A wrong guess in the simulation

Its first version demanded full strength while the clients kept writing, and 3 of 150 seeds never got there. All three had drawn less
than 1 KB for `retainedBytesMax`. In the one that we traced, a lagging replica needed one snapshot after another for two minutes. We
took that for the bound at work, and had the clients pause during the wait. That hid a real failure to heal. The clients write throughout
again, and [the snapshot was mended](a-snapshot-that-starts-over.md).
