# The observer's share

## The problem

With one show at three times its best rate, the other shows' p99 was 16 to 21 ms, against a goal of 10. The machine was four fifths full, no profile had a peak,
and we had put it down to that. But the nodes' own histograms disagreed: on all but the hot one, 99% of waits were within 1.5 ms for a turn and 7.5 at the gate.

## Finding it

We had only ever looked at percentiles. So for once we wrote down every request: when it was due, its shard, and the node that it came in through.

**Wrong guess: the hot show's neighbours.** Those in its own shard were slow, but they were 93 of the 2,877 that took over 10 ms. By owner and by way in, the rest were spread
almost evenly. They came in clumps, though, and the clumps were a second apart. Here they are by the tenth of a second in which they were due:

| tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| before | **1,835** | 213 | 38 | 53 | 80 | 75 | 137 | 155 | 98 | 193 |
| after | 127 | 214 | 113 | 171 | 82 | 174 | 163 | 109 | 77 | 171 |

At the top of each second the benchmark scraped all twelve nodes at once, and its own processes merged and sent their histograms. A second scraper, half a second out of
step, raised a second peak. A page of metrics took a node about 10 ms, on a thread that had asked for short time slices like every other loop's, and so cut in on the ones that carry requests.

Pinning the nodes, their stores or the generator to cores of their own, which we had tried first, changed nothing that we could tell from noise.

## What changed (afb8070)

- **In the node**, the operators' thread yields to requests.
- **In the benchmark**, nodes are scraped in turn, as Prometheus does. The threads that report stand back, and those that keep buyers' time get short slices, as the nodes' have (`Scheduler`).

They went in together, and **most of the gain is probably the benchmark's**: separate hosts would never have shared that moment. The p99 went from 12.3 to 9.9 in those two runs, and
[performance.md](the-first-engines-figures.md#overload) has the full ones. No request is timed differently, and none is left out.

## What is left is the host

The same build, in the next two runs, gave 57 and 6.7. In the first, the generator was up to 170 ms late in most seconds; in the second, each HTTP thread needed a third less CPU than in earlier runs, and the show
granted 84,000 a second. A probe's wake-ups and syncs on the nodes' cores were fine in both. We take it to be the host's other guests, [sharing our cores](beside-the-hot-turn.md).
So each figure for overload is now given beside the best rate of the same few minutes.
