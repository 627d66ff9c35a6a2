# Timing the release

**Decision.** No thread is pinned, and the hot thread gets no pipeline. Neither won clearly.
This file and [the figures of 0.1.0](the-figures-of-0.1.0.md) have every run.

Each section's runs shared one virtual machine with 32 EPYC cores, which ran nothing but the nodes and the load. Times are in ms.
*Steal* is the core-seconds that the host withheld while the load was measured. Where a run was *cut*, we ended it before its audit, and its steal includes its set-up.
Steal came and went within minutes on one machine, so a good run of the roofline does not vouch for the run after it.

## Pinning

[One trial](tracing-the-tails.md#pinning-which-is-not-in-use) had halved the p90. 0e12e27c is that change on newer code, and `UNPINNED=1` switches it off. These are default sales of 20 s, in the order run. Every answer was right.

| | steal | p50 | p99 | p99 of seconds 1 to 4 | of the others | cores |
|---|---|---|---|---|---|---|
| the roofline, for 15 s | 49 | 3.1 | 47 | 90; 12; 11; 61 | 6 to 69 | 7.5 |
| free | 66 | 7.7 | 104 | 113; 153; 75; 111 | 16 to 73 | 13.9 |
| pinned | 0.7 | 2.5 | 202 | 303; 186; 39; 12 | 6 to 9 | 13.4 |
| pinned | 2.1 | 3.9 | 19 | 25; 24; 55; 24 | 7 to 13 | 13.4 |
| free | 0.4 | 2.5 | 44 | 20; 42; 72; 61 | 6 to 14 | 13.5 |
| free | 0.8 | 2.6 | 15 | 20; 16; 18; 18 | 5 to 11, and one of 51 | 13.9 |
| pinned | 0.4 | 2.3 | 11 | 11; 12; 32; 28 | 5 to 10 | 12.8 |

Pinning had the best run and the worst. It may save half a core, and spare a late bad second, but three runs cannot show that. Threads that a pinned one starts would also inherit its core. So it stays out.

**Wrong guess: that moving between cores set the tail.** The first four seconds set it, pinned or not.

## A second design of the hot thread

[The ring of young rows and the pipeline](rows-that-die-young.md) had never been timed on a quiet machine. Each commit ran one sale of 20 s, with no watchers and holds of 3 s. Every answer was right.
The designs of 308d51a3 took turns four times a second, so each has only ten or eleven samples. These are medians.

| | the hot thread's µs a hold | wait in the mailbox | the owner's cores |
|---|---|---|---|
| 319230f1: the old tables | 39.4 | 1.57 | 3.40 |
| 308d51a3, design 0: the ring | 26.8 | 1.38 | 3.28 |
| 1 and 2: each without one of its small changes | 27.4; 29.1 | 1.36; 1.38 | 3.24; 3.04 |
| 3: another thread encodes the section | 30.1 | 1.62 | 3.48 |
| 4: the loop also prepares keys | 31.1 | 1.59 | 3.56 |
| 5: a batch only every 0.5 ms | 27.5 | 1.64 | 3.12 |

**The pipeline loses:** each stage made the hot thread slower, and the owner dearer. No design is near the goal of 15 µs.

The ring may win. Its sale had a p99 of 31 on 9.7 cores, with a steal of 0.3, and the old tables' 42 on 10.2, with 5.7. But that is one run of each, and the meter is a wall clock.
The ring has also failed one overloaded audit. It is the first thing to time again.

A pace of 1 ms between syncs was not timed again. [Its trade](loading-without-the-store.md#why-a-cold-hold-stays-dear) stands.

## Traffic that nobody tuned for

Five seeds for `bench sale --vary` were drawn with `shuf`, and committed here in d654e4d4, before any was run.
df68f901 ran each once for 60 s from idle, after the warmed roofline had run it for 20 s. Every answer was right.

| seed | what it draws | p50 | p99 | worst second | charge; watcher | cores | steal | the roofline's p99; cores; steal |
|---|---|---|---|---|---|---|---|---|
| 561621 | 18,197 holds a second, in bursts of 2.2 times; parties of up to 13 | 2.7 | **549** | 815 | 549; 963 | 13.3 | 3.8 | 8.2; 8.3; 14 |
| 619078 | 8,799, and 1.5 losers to each | 1.8 | 4.5 | 11 | 16; 528 | 9.3 | 0.7 | 3.4; 6.6; 0.4 |
| 459793 | 14,948; many releases and listings | 2.0 | 6.9 | 43 | 19; 537 | 10.2 | 14 | 3.1; 7.1; 1.0 |
| 769821 | 6,256, and 2.5 losers to each; bursts of 1.4 times | 1.9 | 5.6 | 17 | 11; 528 | 10.3 | 1.6 | 3.6; 6.9; 2.8 |
| 889722 | 12,568, and 8,200 reads | 2.4 | **14.1** | 221 | 25; 537 | 13.6 | 1.7 | 6.2; 7.7; 0.4 |

The goal was 10 ms or twice the roofline's, and two seeds miss it. The first one's bursts are about 60,000 requests a second. Each left a backlog for two or three seconds, and buyers had to retry 9,374 429s.
Between bursts most seconds had a p99 of 4 to 10. The last seed had seven seconds of 44 to 221, whose cause we do not know.

## The highest rate

The same machine and commit, with `--watchers 0 --provider-protocol h2c`, from idle. One run each, with a steal of about 1.

| holds a second | length | p99 |
|---|---|---|
| 20,000 | 60 s, every answer right | 5.2, on 8.3 cores; the worst second had 15 |
| 30,000 | cut at 21 s | by the second: 12 12 8 14 12 6 17 9 12 9 11 22 15 16 8 5 4 5 6 5 12 |
| 40,000 | cut at 15 s | by the second: 86 84 10 84 118 20 7 5 6 6 51 37 61 6 6 |

It kept up at 40,000, but not within 10 ms. A whole minute at 30,000 might have passed.

## Two cures for collapses

One machine, and too few runs to rank anything. Only the second run was audited, and every answer in it was right.

| `--duration 45s --at 8s:kill-owner:3s` | steal, with set-up | p99 in the takeover's second | worst p99 of seconds 19 to 32 | charges |
|---|---|---|---|---|
| f5eae36e | 104 | 492 | 210 | kept up |
| with [the cure for a crowd that comes back](a-crowd-that-comes-back.md) | 86 | 541 | 483 | kept up, but for one second with a p99 of 9 s |
| the same | 3 | 532 | 1,073 | **their p99 grew from the takeover on, to 24 s** |

None collapsed, so this machine could not show the cure. The growing lag of charges is not explained. The release's three runs, below, did not have it.

| `bench/overloads.py outage-takeover` | steal, with set-up | retries begin, in second | p99 in second 58 |
|---|---|---|---|
| f5eae36e | 65 | 35 | 19,923 |
| with the first of [the cures for a provider's return](when-the-provider-returns.md) | 20 | 35 | 19,661 |
| the same | 0 | 50 | 6,390 |

All three collapsed after the provider came back, in second 33. The slow start of backlogs came later, and was not timed here.

## The release

The runs of 96a716f5 went round three times: the roofline, 2a26d29, `baseline`, a default sale, and a sale with its owner killed.
[The figures of 0.1.0](the-figures-of-0.1.0.md#the-sale) have each run of the roofline and of the release.

**The third default sale collapsed, while its host withheld ten cores.** It was a second behind after two seconds, and never caught up. Buyers timed out 1,368,968 times and gave up on 2,756 requests. No answer was wrong.
The roofline's first run lost as many cores, and granted everything at a p99 of 45. So Holdfast's five more cores are not only a cost: they are the slack that it lacks on a bad host.

In the other two, 53 and 55 of the 60 seconds had a p99 of 10 or less, when rounded.

The older commits ran under the release's generator, by `--checkout`, and were cut after 10 s. All six collapsed at once. The sale offers 24,700 requests a second.

| | answered a second | p99 in the tenth second | steal |
|---|---|---|---|
| 2a26d29 | 7,700; 10,000; 6,800 | 8,978; 8,847; 9,110 | 142; 1; 82 |
| `baseline` (5749873) | 3,900; 4,600; 1,800 | 9,568; 9,437; 9,765 | 1; 1; 37 |

`baseline` also failed the check of double clicks in each run: both halves got a 409, with different versions. It is older than [kept refusals](kept-refusals.md).

With the owner killed, the takeover is the smaller part. Seconds 18 to 32 had a p99 of up to 200, 352 and 1,229, and end when the cluster is at full strength again.
The audits excused 341, 339 and 340 holds that were late because the new epoch left them in doubt.

## Plain holds

A first look, on one machine, with one run each. Every run that ended had every answer right. Each cell has the p99, the cores and the steal.

| offered a second | Holdfast at 957e62d9 | Aeron Cluster | Ratis |
|---|---|---|---|
| 5,000 | | | 15.4; 6.0; 0 |
| 20,000 | 5.1; 4.1; 2.5 | 3.5; 11.0; 1.1 | 14.3; 6.6; 0.1 |
| 50,000 | | | 13.4; 7.9; 0.1 |
| 60,000 | 61; 6.4; 0.1 | | |
| 80,000 | 5.3; 9.3; 0.3 | | |
| 100,000 | 3,031; 11.0; 2.0. It granted 79,786 a second | 136; 13.4; 3.0 | 19.6; 9.1; 0.1 |
| 150,000 | did not end within our 80 s | | |
| 200,000 | | 69; 14.6; 7.8 | |

We had suspected 7e7d33ff of making 150,000 worse. Its parent did not end within 80 s either, at 150,000 or at 100,000, so that is still open. Our limit was too short.

[The figures of 0.1.0](the-figures-of-0.1.0.md#plain-holds) have the release's runs. Those at 80,000 are of 3482f6d7, whose servers are the same code, on a machine of their own.
**They are worse than the one run above:** 34 to 93, against 5.3. Each answered about 80,600 a second, so it began its measured part with a backlog from the warm-up.
The older commit's 61 at 60,000 shows that it had such runs too. We did not run the two in turn, so a regression is not ruled out.

## Not measured

- The highest rate of plain holds within 10 ms. Between 20,000 and 80,000 we have only the single runs above.
- A sale of ten minutes on the release, and `bench/untuned.py`.
- A provider's outage, a paused owner and a paused majority on the release.
