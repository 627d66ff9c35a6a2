# Rows that die young, and a pipeline around the turn

**Decision.** The filter of request keys now holds a whole generation, and a few steps of every row are shorter. Two larger designs are built, and are not in use, since no run has shown that they gain.
**The hot thread's 15 µs a hold is still missed:** it took 24.5 and 26.4 before these changes, and was not timed with only them. The highest rate within 10 ms was not measured.

## The problem

At 20,000 holds a second the hot show's thread is over half busy, so a queue builds whenever the host halves its speed. [Rows](what-a-row-costs.md) are 11 of its 24.5 µs.
About 7.5 µs are samples in methods that first touch old or foreign memory: a hold's page, a timer's two rows, a request, an answer's call. The rest is flat.
In two profiles by instruction, the busiest 300 addresses had 45% of the samples, and the samples lay in some 2,000 cache lines of code, four times the first-level cache. Over 92% were in fully optimized code.

## What is in use

| change | by itself |
|---|---|
| The filter's segments grow to 8, 24 and 48 MiB, and are made 128 kB at a time. A new owner adds its keys to the filter that it has read. | Room for 89 million keys in 83 MiB, where it had 34 million in 66, which was 28 minutes of the sale. With 86 million, under a tenth of new keys go to the store (`KeyFilterTest`). No sale of that length was run. An object's filters may now take 176 MiB, not 136, of a node's 256 for caches. |
| A section shrinks its index only after 64 small batches in a row. It used to shrink and grow again all the time. | `Section.reserve`: 0.45 and 0.47 µs a hold before, 0.06 after. |
| Shorter paths in `Encoder`, `Key.startsWith` and the key's hash. | Not separable from the noise. |

## Built, and not in use: a ring of recent writes (c915e3b2)

A busy table only appends each write to a ring of up to 2 MB, which grows until it holds a second of them. A read indexes what has come since the last. A scan applies the ring only if a write lies in its way.
So a timer that is soon cancelled never reaches the sorted rows, and a request key goes from the ring straight to the filter. The format is unchanged. It passed the runtime's tests and 150 seeds.

Each row is one profile, of three real nodes on ten cores of a crowded machine. Times are µs a hold.

| | whole thread | committing | scans | gets | share within `ObjectState` |
|---|---|---|---|---|---|
| before, at 15,000 a second | 24.5 | 5.0 | 0.2 | 2.8 | 42% |
| the first ring, at 15,000, overloaded | 33.9 | 3.7 | 2.3 | 5.2 | 43% |
| the last ring and the other changes, at 10,000 | 34.9 | 5.4 | 0.6 | 3.7 | 37% |

**The times do not compare.** In the later two, code that had not changed took about half as long again, and in the last the disk's interrupts ran on the hot thread's core. By the shares, any gain is far below the 3.7 µs that we had expected.

- **Work that waits comes back as a pause.** In the first ring, scans of timers applied whole rings, for 0.9 µs a hold. The last indexes 1,024 writes at a time, and skips a stored deletion above the highest row without making its key.
- **An answer still waits for memory.** Finding its hold and its timer in the ring cost about what finding them in the tables had.
- The same commit fetches the memory of a mailbox's new events together, which took 0.84 µs, [much as before](the-turns-machinery.md), and asks the queues for work only every 0.2 ms while requests wait. Neither was timed alone.

## A pipeline (308d51a3)

The loop makes each request's key and digest, and another thread merges and encodes the section, by the batch. Only a hot object does so. By the first profile that can take about 2.5 µs off the thread at most.
Parsing, replies and call bodies must stay, since they run the author's code and may undo the turn. The tables must stay too, since every turn reads them.

That commit changes the design four times a second, and writes each one's medians to `knobs.txt` in the temporary folder. Design 0 is the ring's commit, 1 and 2 each leave out one of its small changes, 3 adds the last stage, 4 both stages,
and 5 starts a batch only every 0.5 ms. 319230f1 has the same meter on the old tables.

Its one run gave no figures. Both commits, side by side on ten cores each, were offered 15,000 a second, and collapsed alike: 10,233 and 9,967 granted, with a p99 of 25 and 26 s and 910 and 1,320 unanswered.
**The pipeline's commit also failed its audit, with seven wrong answers.** The four that the result explains are holds still held 1.2 to 1.4 s after their time. [An overloaded sale has shown that before](carrying-the-sale.md#open-questions), but the old tables did not in this run, and we have not ruled out these changes.

[On a quiet machine](timing-the-release.md#a-second-design-of-the-hot-thread) the pipeline later lost, and the ring looked better than it does here.

## Wrong guess

**That young objects never reach the second-level cache,** since the JVM prefetches new memory with `prefetchnta`. Encoding a section stalls on keys that are half a millisecond old, which looked like that.
But a chain through the last 512 kB of new objects took 7 ns a step with that instruction, 7 with `prefetchw` and 8 with none. Through 2 MB it took 45, 21 and 25, in one run each, so `-XX:AllocatePrefetchInstr=3` may still be worth a sale.

## What to try next

1. Time the two metered commits in turn on a quiet machine. That decides the ring, the pipeline and the three small changes at once.
2. Keep a busy object's young timers in one journal row for each batch. We put that at 3 µs, and it takes four of a hold's 17 rows from every store. It needs a new format, which is why we built the ring first.
