# What a crowd of watchers costs

**Decision.** A feed's watchers are served in fixed cohorts, at an interval that grows with that feed's audience on the node, from 10 ms to 500.
Each socket gets a plain copy of its cohort's frame. The owner stores recent changes once a batch, and a relay keeps its history as bytes.

## The problem

At 2a26d29, 50,000 watchers took 4 cores at only 3,000 holds a second. A bare program served them at 20,000 on 2.5, with a push every 500 ms.

## The floor

A C program wrote to 8,000 loopback sockets, each twice a second, with a reader that looked every 2 ms. These are the sender's µs for a push, from one run.

| bytes | `send`, BBR | `send`, Reno | `sendfile`, BBR | `sendfile`, Reno |
|---|---|---|---|---|
| 3,000 | 10.1 | 10.0 | 11.4 | 11.5 |
| 17,000 | 13.0 | 13.3 | 14.7 | 14.4 |
| 35,000 | 15.9 | 15.9 | 16.9 | 16.3 |
| 70,000 | 24.4 | 30.3 | 27.8 | 56.4 |

So a push costs 10 µs, and 0.17 more for each kilobyte. The sale's 70 kB a second for each watcher are 0.6 cores at any interval, and the pushes themselves
are 1 core at 500 ms and 2.3 at 220. A lag of 300 ms would cost at least 0.8 cores more than 500 does, and the buyers need those. Neither the congestion control nor lending pages changes anything.

## What each change gained

Three nodes with 10,000 watchers each shared ten cores with the load. The sale had 2,000 holds a second of nine seats each, which makes about 30 kB a second for each watcher.
The figures are the feeds' threads in the later seconds, from one run each, and each row includes those above it.

| | cores | of which outside the kernel |
|---|---|---|
| a ring at 220 ms | 2.36 | 0.67 |
| fixed cohorts at 500 ms, eight for each thread | 1.85 | 0.76 |
| Larkfield marks seats in a bit set, and does not sort them | 1.64 | 0.68 |
| one `write` on the descriptor, in place of `sendfile` (with a profiler on, and falling behind at the start) | 1.37 | 0.58 |
| eight cohorts for the whole node, history as bytes, and whole maps from a bit set | 1.30 | 0.39 |

The last row's three parts were not timed apart. Before it, a profile gave 18% of the feeds' time to encoding changes and 6% to whole maps. The collector went from 0.11 to 0.15 cores before it, to 0.08.

- **Cohorts.** The ring's slices did not fall on the same watchers in each lap, so most slices held two versions and cost two encodings. A cohort's turn is now a fixed point of the interval.
- **The interval follows the feed.** It used to follow the thread's whole crowd. Now a chat room beside a sale waits 250 ms, as it did, and not 500. It is the audience to the power of two thirds,
  in milliseconds, because that meets the old square root at about 100 watchers on a node (22 ms against 25) and the wanted 500 ms at 10,000. At 1,000 it is 88 ms, against 79.
- **Recent changes.** The owner wrote a row for each change, so that its successor could push what it had not. Now it writes one for a batch. If that write is missed, a takeover costs whole views and nothing worse.
  That is why the time for which to record has a row of its own: it used to be read from the last change's row, and one failed turn would have ended the recording.
- **History.** Fourteen seconds of a busy show were over a million live objects on each node. Only the last second is now kept decoded.

## Wrong guesses

- That [`sendfile`](feeds.md#what-the-watchers-cost) saves a copy worth saving. On loopback it costs a microsecond more, so it went, with its 150 lines. A real network card was measured neither time.
- That halving the pushes would halve the cost. Encoding did not fall at all, since each message covers twice the changes.

## Not built

- **Compression.** An entry has 16 bits, of which by arithmetic about 11 are information, and deflate would find only a part of the rest. Bytes are a third of the cost.
- **Messages shared between threads,** by letting the copy advance only eight times an interval. That adds an eighth to the lag, which costs more in pushes than the encodings do.
- **`SCHED_IDLE` for the feeds' threads.** A loop would never wait behind one, but a safepoint would wait for a thread that gets no time on a full machine.
