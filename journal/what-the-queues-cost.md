# What the queues cost a busy object

**Decision.** The wake row is encoded once a batch. An item in hand knows its own place, and its row goes only to the log. The stored format is unchanged.

## The problem

The sale is limited by the hot show's thread. A paid hold sets a timer and makes a call. Its answer cancels the timer, ends the call and sends a ticket to six buyers in ten, and a receipt ends that.
Those are seven row writes and two lookups, and each turn wrote the wake row as well. With the tables beneath them, they were about 14 of the thread's 36 µs.

The profile was flat, but not by accident. A call's answer comes 200 ms and 60 MB of garbage after its turn, so everything that it touches has left the caches, and a miss costs 200 ns or more on these machines.
The answer found its call in a hash map, and its key in a linked hash set: a bucket, a node, a key, its array and two neighbours. So we counted misses, and not instructions.

## What each change gained

These are µs for each granted hold, from profiles of the hot thread on three real nodes at 10,000 holds a second. The machine was shared, and the tables and turns changed between the two profiles, so only the lines of the queues' own code compare.

| what | change | before | after |
|---|---|---|---|
| the wake row | Turns only copy the figures that they changed. The seal encodes them. The same copies undo a turn, in place of a closure for each change | 1.02, and two row writes | 0.31 |
| ending a call | `HandedOver`: two rings in the order of the numbers, and each item has its place | 1.25 + 0.48 to find it | 0.42 |
| handing a call over | the same, and an outlet's shared counts change only when a large share has moved by a 64th | 0.65 | 0.17 |
| a call's handle | its prefix is kept, and a timer that names the latest call does not parse it | 0.53 | under 0.12 |
| finding the lane | a declaration and a caller keep theirs | 0.27 | 0 |
| all code in the package `queue` | | 6.5 | 3.3 |

Keeping the rows in hand out of the tables came later, and spares three of the seven writes their sorted pages. Those took about 1.5 µs in the profile before. The gain was not timed.

**The aim of a third is missed.** Before that last change, calls, timers and messages took about 12 of the 29.5 µs of a profile at 20,000 holds a second, with their rows and their JSON. The largest parts were the two lookups of a timer by its name (1.8) and committing their rows (about 3).

**The seal may be the loop's.** It seals a batch whose next turn blocks, while that turn is changing the books. So the wake row is made of committed copies, which change only under the batch's lock.

**An unlisted row could come back.** The store applies the log late, so it may have a call's row and not yet its deletion. A read would then find an answered call, and send it again. Outboxes read their rows only when they have a backlog or a call is cancelled,
so the deletions of the last moments are kept as numbers, and given to the tables before any read. `UnlistedRowsTest` has the cases.

## Not built

| design | why not |
|---|---|
| Young timers kept out of the tables too, in a ring and a hash table of their own | We put the gain at 2 µs. A timer has a name, so it needs a hash table whoever keeps it, and the tables' is already one probe. Its place needs a horizon that no scan may pass. And a timer that is set again, or an object that is deleted, must merge the two in the middle of a turn that may be undone. A mistake loses a timer |
| One row for a young timer, or one journal row for all of a batch's calls and timers | A new format. It would spare the stores and the log, but the hot thread would still keep the same things in memory |
| Answers handled as one turn | A handler may throw, and only its own answer may then be undone |
| Decoding the request and the answer on the calls' thread | Both run the author's constructors, which only a turn may do |
| Handing the author's own request back to the handler | It may hold an array that has been changed since |
| Tallies brought up to date once a batch | A backlog's bound would no longer be exact, for 0.1 µs |

## Wrong guesses

- **That the closures for undoing were the cost.** New garbage is nearly free. What cost was old data, and counts that other threads write.
- **That an item should keep its key, to save making it again.** Reading a key that is 200 ms old is two misses, and making one is none.
