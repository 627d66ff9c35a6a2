# Figures of earlier builds

These were taken before 0.1.0, and have not been taken again. Times are in milliseconds. [The figures of 0.1.0](the-figures-of-0.1.0.md) have the method.

## The sale

Under the default sale 2a26d29 answers 27 to 41% of the requests, and `baseline` 7 to 19%. Both are 9 s behind after 10 s.

These are single runs of earlier commits.

| | goal | measured |
|---|---|---|
| p99 on five new seeds of `--vary`, at df68f901 | 10, or twice the roofline's | 4.5; 5.6; 6.9; **14.1; 549** (with bursts of 2.2 times the rate) |
| highest rate within 10 ms, with `--watchers 0 --provider-protocol h2c`, at df68f901 | 40,000 | **20,000**, at 5.2. At 40,000 it kept up for the 15 s tried, with seconds of 5 to 118 |
| a hold on the busiest thread, at 319230f1 | 15 µs | **39 µs** |
| [a hold on a cold show; a ticket](loading-without-the-store.md#what-a-ticket-and-a-cold-hold-cost) | 200; 70 µs | **350 to 520**; 55 to 70 µs |

## The fleet

Single runs during development, on several sets of 30 virtual machines with two cores, 200,000 objects and 40,000 writes a second. The sets differed widely. The sale had three more machines of eight cores.
The journal has the method for [a write's cost](rides-and-waves.md) and for [the sale](hosts-with-no-time-to-spare.md).

| | goal | measured | 2a26d29 |
|---|---|---|---|
| the nodes' CPU for a write, µs | half of 2a26d29's | 382 | 422 |
| packets for a write | 2.5 | 2.9 | 4.7 |
| buyers' p99, on the best set; on a slow one | 50 | 45; 158 | 328 on the slow one |

| an unannounced sale, three runs each | goal | hosts of two cores | of four |
|---|---|---|---|
| until its p99 is within 250 | 10 s | 15 s; never; never | 4 s; 3 s; 5 s |
| its p99 in a typical later second | 50 | 265; 355; 1,778 | 37; 45; 79 |
| the other shows' p99 before | 50, or 20 on four cores | 40; 73; 53 | 52; 30; 34 |
| theirs in a typical second of the sale | 1.5 times that | 159; 287; 834 | 40; 28; 45 |

Every answer was right, and nothing was given up. The second run on four cores had heaps of 8 GB on its large hosts. **This code has not run on 300 hosts.**

## Plain holds

These ran in turn with the release and its peers.

| offered a second | | p99 | servers' cores | core-seconds withheld |
|---|---|---|---|---|
| 20,000 | Holdfast at 2a26d29 | 219; 6.6; 4.9 | 4.2; 4.9; 4.7 | 48; 0; 0 |
| 20,000 | Holdfast at `baseline` | 77; 43; 7.7 | 5.6; 5.7; 6.1 | 17; 9; 0 |

On another host, 729f496c had 8.5, 7.2 and 5.8 at 80,000, in turn with 4.5, 5.0 and 5.1 for 957e62d9. So the changes between them probably cost 2 ms there.
**Both peers go higher.** In single runs 957e62d9 granted 80,000 a second of 100,000, Ratis all 100,000, and Aeron 200,000.
