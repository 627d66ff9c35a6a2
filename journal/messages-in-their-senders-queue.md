# Messages wait in their sender's queue

**Decision.** A message is a row of its sender, in the same [outbox and schedule](the-object-engine.md) as calls. One that cannot go now moves to a queue for its receiver.

## The problem

At 2a26d29 a shard had one outbox, in the order of sending, with a window of it in the loop's memory. Every slow receiver's messages lay in everybody's way.
Five mechanisms got round that: overflows, shared read-backs, a sieve on pages, rows set aside, and a Bloom filter of their pairs. With the index beneath them they were 1,600 lines,
and [still failed at some thousands of slow receivers](bugs/hundreds-of-slow-receivers.md). That entry ended by saying that the cure was an index by pair.

## The design

- A healthy message is written once and deleted once, and nothing is read for it.
- Only a receiver that is failing or behind gets a queue. Moving a message there costs one more write of it, and after that nobody steps over it.
- The queue's entry keeps a floor, so a long queue does not step over its own tombstones.
- A flight that has taken all of its queue is open to new messages. Otherwise a busy pair that once fell behind would never catch up, since something always arrives while a page is in flight.

## Where it differs from the plan

| the plan | what was built, and why |
|---|---|
| A receiver's messages are all in flight or all set aside, so one failure moves them all. | Only the message that failed moves. Moving a flight of 3 MiB and a new message of 2 MiB would not fit an entry. And a receiver that is merely slow would have its whole flight sent twice. |
| One look for the receiver's entry keeps the order. | With mixed flights it does not: a new owner finds the old flight among the ready rows, and newer messages in the queue. So a queue also waits for the cursor. Without that check 77 tests of messages passed, the storm's 30 seeds among them. `ReceiversApartTest` has the one that fails. |
| A receiver is set aside when it holds room for which another waits. | Nobody knows who waits for whose room. While the outlet is crowded the loop gives up any attempt that is a second old, which is an ordinary failure to the sender. |
| The turn that sends a message also sets it aside. | A turn of the runtime's does. An author's turn that is close to 4 MiB would otherwise fail or not by the state of its receivers. |

## Rules for room that were dropped on paper

| rule | why not |
|---|---|
| New messages and retries take turns, as calls do, and no more. | A retry to a dead shard holds its room for a second, and a new message for milliseconds. The retries would soon hold all of it. So they may hold half. |
| Each queue gets an equal part of the room. | With 100,000 dead receivers, a healthy pair that had once fallen behind would get one message for each round trip. |
| Always give up after a second. | A handler that takes two would be sent each message several times, and sit idle through the back-offs, though nobody needed the room. |

## Loops

A sender's backlog is now exact, and known as soon as it is loaded, so nothing is charged on the loop. The rest that slows a loop of messages is checked in the receiver's turn, and so also stops the messages that are already in its mailbox.

## Found on the way

A receipt is now a turn, so it can wait for room in the log. A request that came just after room had returned then waited for the next tick, and was refused if the room had gone again. Ten seeds of two tests showed it. An arrival now resumes its object.
