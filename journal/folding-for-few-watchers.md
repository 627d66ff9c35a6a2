# What a busy feed costs a node with few watchers

**Decision.** Every relay still folds every feed that it has watchers of, but at a cost that follows the changes, and not the view's size or the number of pushes.
Ten sales' feeds with 110 watchers take **0.2 cores where they took 0.5,** and 0.12 while [the node is short of CPU](watchers-yield-to-buyers.md).

## The problem

[Among 111 hosts](where-the-time-goes.md#a-tour-of-ten-among-111-hosts), a small host's feeds and young collections took 0.61 cores for a tour of ten, though it had only about a hundred watchers.

## The trial

One process runs a relay's real pushers, mirrors and Larkfield's code, with two pushing threads and 110 sockets. Ten shows of 4,000,000 seats send it 175,000 changes a second by Zipf's law.
It took 0.51 cores, which is close to the fleet's figure. It is `bench/trials/feeds/Relay.java` in bf7873c1. These are one run each, on busy cores, three at a time, and **each row is that change alone.**

| cores | pushers | helpers | young collections |
|---|---|---|---|
| as it was, twice | 0.114; 0.114 | 0.277; 0.261 | 0.122; 0.034 |
| changes that few need are not kept decoded | 0.111 | 0.228 | 0.003 |
| up to 16 pushes are folded in one call of the application | 0.101 | 0.222 | 0.059 |
| Larkfield sorts a message's seats, and has no bit for every seat | 0.103 | 0.168 | 0.139 |
| it sets a seat with no branch on its old state | 0.102 | 0.243 | 0.120 |
| **all four** | 0.086 | 0.105 | 0.006 |

- **ZGC's young collections take a weak reference for a strong one.** So the history's decoded changes, which were kept weakly for laggards, were all traced, moved and promoted. Now a step is kept only once it has been decoded five times, which takes a crowd.
- **Each call of a feed's code wakes two threads,** since it runs under a time limit. The bound of 16 keeps a long queue from using that limit up.
- **Larkfield cleared and searched 500 kB of bits for each message,** even one of 800 changes. Such a message now takes 48 µs in place of 161. One of 20,000 takes 0.9 ms either way.

## Wrong guesses

- **That decoding is so cheap that nothing need be kept.** That holds for a few watchers. But a crowd's cohorts, newcomers and slow readers need each change dozens of times, and in the sale decoding became 0.5 cores.
- **That a node's threads would share messages if they served at the same instant.** It changed nothing: 0.197 against 0.189.
- **That two levels of bits would beat the sort,** having fewer loops for the sandbox to check. They were the same for a crowd, and took 0.156 against 0.104 for a few. They are in bf7873c1.
- **That writing an entry's one or two bytes without a branch would show.** It did not.

## Not built

- **Relays that pass on encoded messages,** so that a node with few watchers folds nothing. It would be left with the sending, about 0.07 of the 0.2 cores. But a newcomer's first view, freshness and the stamps would all have to cross one more hop, in a new frame.
- **A longer interval for a busy feed, however few watch it.** It would gain what a shortage of CPU already gains, and make watchers wait on nodes that have time to spare.

## The owner

In a profile of the sale, publishing and recording changes were 2.5% of all turn threads' time, and releasing and pushing them 1.5% of the loops'. We left that alone.
Folding [the view that answers reads](reads-from-a-view.md) is more: 0.1 to 0.2 cores in all, while the show is behind, mostly in cache misses.

## What stands in the way

What is left is flat: 5,000 sends a second, wake-ups, decoding, a cache miss for each seat, and a whole view each second to weigh the copy. With only 20 watchers it is no less, 0.23 cores against 0.53, since those are served more often.
None of this has been run in a fleet.
