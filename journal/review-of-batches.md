# What a review of batches, lanes and alarms found

**The decisions.** A lane reads the store only once that has every deletion which the loop has logged. A turn that was interrupted in the middle of a
write fails, even if its handler catches the error. An object that has had only the runtime's own turns waits for room like one that is not in memory.
And some of the simulator's seeds now have more objects than a window holds.

The rewrite around batches passed every test and seed. We then read it line by line, and wrote a failing test for each suspicion before mending it.

| what went wrong | how | test |
|---|---|---|
| A message was lost. | A lane rewound while the deletion of an accepted message was not yet durable, and loaded that message again behind its successors. The next message named it as its predecessor and overtook an open one, which the receiver then dropped as a repeat. A comment had called the extra copy harmless. | `MessagesTest` |
| A turn read stale values. | A stack overflow while the batch's index was growing left the index empty. The failed turn was rolled back, but the next one saw none of the 60 writes of the turn before. | `StackOverflowTest` |
| The node halted. | A handler caught an overflow in the middle of setting a timer, and so saved the timer without its alarm. | `StackOverflowTest` |
| The node halted. | A timer that was due at `Long.MAX_VALUE` was taken for no timer. | `TimersTest` |
| The node halted. | A worker stalled just after a turn, and its object was suspended. An event that was not yet in the mailbox made up the count, so the finished turn was given up and its call answered twice. | `CallsTest` |
| A timer was a day late. | Far alarms that were set during a slow read of the store filled the window, and the next read waited for room. | `TimersTest` |
| The bound on loading was lost. | The turn that finds due timers counted as the object's load, though it runs no constructor. Of 500 objects of a megabyte each, all were constructed at once. | `AdmissionTest` |

For the half-set timer we considered ordering its three writes so that any prefix is safe. Replacing a timer with one that is due at the same time needed a special
case, and the next operation of several rows would have needed its own argument. A count of unfinished changes covers them all. We could not make a call or a
message tear in the same way, so those do not use it.

Two tests found nothing, and stay: random traffic past blocked receivers, which also missed the lost message, and `BatcherTest` on two real threads.

## What the simulator reached

| share of 500 seeds that reach | before | with the couriers |
|---|---|---|
| a batch of several turns | 99% | 99% |
| a batch sealed by the loop | 51% | 56% |
| rows read from the store | 87% | 90% |
| rows set aside | 14% | 25% |
| a second sweep | 0 | 11% |
| more alarms than fit | 0 | 7% |

No seed had enough objects to overflow even the smallest window, and Larkfield never undoes a turn that has written. `parcels/Parcels` does both.

We first meant to plant "a batch that both reads and writes skips its round". That is no bug. The batch's entry is appended after its reads arrived, so a majority
that syncs it in this epoch shows all that a round would. `batched-reads` skips the round of a batch with several reads instead.
