# A timer in its call's record

**Decision.** A hold's timer and its call stay two things, in the same format. Their rows, and a ticket's, are written straight into the section, a rising timer's name needs no search, and a receipt finds its flight by reference.
Together that takes **5% off the show's thread.** One record would need a new format, and the format's own part gains nothing that we can measure.

## The problem

A hold takes the show's thread 25 µs on a slow core, and [must take 18](where-the-time-goes-on-one-machine.md#what-stands-in-the-way). Timers, calls and tickets were a quarter of it, without their JSON and codecs.
A hold's timer and call are set, saved and ended together, so they might be one record.

## The prototypes

The meter ran the engine with a sale's mix, and counted only the show's turns. Four JVMs took turns on one core, every 30 ms, and each figure is the median of about a hundred such ratios. Builds with the same code differed by up to 3%, so each comparison was made several times, on cores that ran nothing else.

| | against | each time | mean |
|---|---|---|---|
| **what landed** | the same turn without it | 3.1, 4.5, 5.2, 5.6, 6.5, 6.5 and 6.7% less | **5.4% less**, and 9,150 bytes of garbage for 10,350 |
| The timer is two fields of its call. It is never stored, fired or found by its name (e2790438) | 60317689 | 12 and 17% less | a bound |
| the same (f575965f) | what landed | 5.7 to 11% less | 8%, a bound |
| Young timers have no rows in the log, which is the most that a format could save (35094340) | what landed | 2.2% less to 2.4% more | **nothing** |
| A call knows where its timer lies in the ring, so its answer needs no search (0d9e9932) | what landed, later | ten JVMs of each | 0.6% less, within the noise |

**So the 8% are not in the rows.** They are what any timer needs: to be found by its name, since a release cancels it from another turn; to be found by its time; to be counted in the wake row; and to be undone with its turn.
One record would keep all of those. What it could spare is the last two lines, at the price of a format whose mistakes would expire a paid hold. [An earlier bound](young-timers-and-passing-rows.md#what-each-change-gained) had found the same for the rows.

## What each part gained

No part is large enough for that meter. These are shares of the show's thread in two profiles of an overloaded sale, one each, of about 15,000 samples. The second had the first two changes. Both are from when logged rows were still encoded at the seal.

| change | 60317689 | after |
|---|---|---|
| Logged rows are written into the section, with no keys or values made on the way (`TimerRows`, `Outbox.Row.write`) | 6.3% | 3.8% |
| `Flights` searches an array of hashes, and a message keeps its flight's place. All of the messages' lane is counted | 5.4% | 4.6% |
| A timer's name that is above all that its table has had is new (`Index.hasNeverHad`). The search that this spares was | 0.5% in one profile, and 2.4% in the other, which read the store | not profiled |

The last holds only for an object that had no timer when it was loaded, and for names that end in a rising number. After a takeover, the tables and their filter are asked as before.

A flight takes about as much memory as it did in a hash map, within a message's 384 bytes, and an object with timers has 24 bytes more. `timer-without-place` is the plant, and `YoungEntriesTest` and `FlightsTest` have the models.

## Wrong guesses

- **That the hash map of flights was all of an unexplained 1.6% in sending a ticket.** 1.3% stayed. The profiler puts the collector's slow paths on a method's last line, so it only shows that something old is touched there.
- **That a search which is 2.6% of a profile saves that much when it goes.** The record's own miss is probably most of it, and stays.

## The threads of calls

Over HTTP/1.1 they took about 60 µs a call, in one profile at 10,000 holds a second. Half of that is the kernel, mostly one write, which on loopback also runs the provider's receiving. Netty's decoder and its handlers are a seventh.
No avoidable part was over 2%, or a fiftieth of a core in the full sale, so nothing was changed.

## What stands in the way

Timers, calls and tickets are still about a fifth of the thread, in dozens of steps of under 1% each. With all timers gone, a hold would be only 8% cheaper.
