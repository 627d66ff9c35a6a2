# Coming back from a fault

**The goal** is [the benchmark's four verdicts](../bench/README.md#a-cluster-of-its-own). **The full sale comes back from a paused owner or majority in about a minute, and did so once from a killed owner, unaudited. It does not on a host that withholds cores, after a long outage, or after two deaths.**

## The last audited runs

G is 5de9bb95. H adds an early draft of three rules, which was not kept as it was: a longer probation after slow denials, connections given back to a full service, and no lending of the concurrency's reserve.
These are all six runs, on 32 EPYC cores. No answer was wrong. *Steal* is in core-seconds.

| fault | build | steal | 429s | gave up | holds expired | from a minute after: p99 of buyers, and of new charges, ms | verdicts met |
|---|---|---|---|---|---|---|---|
| none, for 60 s | G | 8 | 0 | 0 | 2,358 | throughout: 60; 166 | |
| | H | 16 | 0 | 0 | 2,359 | throughout: 88; 191 | |
| owner paused, seconds 8 to 23 | G | 61 | 906,594 | 53,862 | 5,289 | 872; **1,311** | all but that |
| | H | 18 | 1,005,390 | 13,084 | 5,367 | 186; 477 | all four |
| majority paused, 8 to 18 | G | 12 | 268,812 | 48,692 | 7,445 | 49; 60 | all four |
| | H | 5 | 448,707 | 54,753 | 7,389 | 112; 291 | all four |

The calm sales took 14.1 and 13.2 cores. Both runs with a paused owner reached the next date at second 141, where buyers waited 0.8 s and repeated about 27,000 attempts.

## What kept it down

Wrong guess: that shedding took the show's time. We read each node's calls under way, open files, refusals and threads every few seconds, and found [pools that never grew](bugs/pools-without-connections-never-grew.md).
These are all the runs of that search, on 32 EPYC cores. C is a52e3ee6. D has pools that grow and shrink, and lends the reserve. E also has the search's shorter rest, and the bounds on memory [for backlogs](bugs/a-busy-objects-charges-stayed-behind.md). F also has their wider window.
25,000 requests a second are offered. *Withheld* is in core-seconds. **Only one run was audited.**

| fault | build | withheld | how it ended |
|---|---|---|---|
| owner paused, seconds 8 to 23 | C | 132 | 16,000 answers a second at second 50 |
| | D | 114 | 28,000 at second 72, with a quarter of the crowd left |
| | E | 1 | **p99 under 1 s from second 78** to the end at 90 |
| | F | 350 | 6 s behind before the fault, and p99 30 s at 145. Audited: none wrong, 546,996 gave up, and only the second verdict missed |
| owner killed at 8 | C | 66 | 22,000 at second 50, and p99 18 s |
| | D | 16 | 23,000 at second 30, and p99 5 s |
| | F | 300 | **p99 under 1 s from second 48** to 80. The host then withheld 4 to 11 cores, and it was 11 s at 104 |
| majority paused, 8 to 18 | C | 14 | 17,000 at second 50 |
| | D | 3 | 28,000 at second 60, with two fifths of the crowd left |
| | F | 1,916 | collapsed before the fault |
| ten cores taken, 8 to 28 | C | 2 | 9,000 at second 50 |
| | D | 1 | 29,000 at second 40, with the crowd shrinking |
| | F | 1,881 | collapsed before the fault |
| provider down, 3 to 33 | C; D; E; F; F | 2; 1; 261; 77; 112 | p99 20 to 31 s at seconds 75; 77; 100; 100; 220 |
| provider down, 6 to 8 | E; F | 1; 0 | about 33,000 and 11,000 holds expired |
| four faults | F | 3 | calm through the first. 11,000 after the second, and p99 30 s at 170 |
| none, but a new date at 18 | C; D | 13; 1 | p99 23 s at 44; calm, but that date had the same owner |

Offered 150,000 plain holds a second, F granted 122,000 at a p99 of 3 s, with no repeat, and the benchmark ended with its audit in 57 s. The [run that did not end](timing-the-release.md) was not seen again.

## What is left

- **The show's thread** answers 27,000 to 31,000 a second. So each second of a fault takes five to ten to make up, and a host that is a tenth slower never does.
- **Sockets.** With 20,000 files, a node with 10,000 watchers has about 6,600 for calls. After two deaths the new owner kept 2,900 under way, which grew as fast as watchers leave. After one it had 5,100 in C.
  That would also explain the [lag of charges that once grew without end](timing-the-release.md), before A7. Open calls now stayed under 22,000 after each kill.
  We wrote a rule that sends watchers to other nodes, and dropped it unmeasured, since Larkfield's contract says that they stay. Untried: hand the shard to a node that has sockets.
- **After a long outage** the show answers only its usual demand, and sends about 1,000 of its backlog a second. Once the sale moved to its next date, that backlog took 4,300 connections, and left the new owner 3,600. Untried: have a backlog give connections up whenever its node is denied one.

The scripts `a-sale-*.py` in [faults/outside/open/slow](../faults/outside/open/slow) stage these. Four were then run once on F. Buyers' p99 ended at 23 s on the short host, and at 7 s a minute after the surge. After the short outage the charges' reached 19 s.
A minute after the lost majority it was 0.6 s, so that script can pass on a quiet host. In two more sales, a new date with another owner raised it to 2.8 and 1.8 s, for ten seconds or more.

## Earlier runs of the full sale

`bench sale` at aa926dd7 (A) or 4bb3b02d (B), on 32 EPYC cores that ran nothing else. These are all six runs. *Withheld* is the core-seconds that its cores waited for their host, in about 490 s with the audit, so the machine was not quiet.

| fault | build | withheld | wrong | buyers who gave up | from a minute after: granted, and p99 | backlog | longest under a quarter |
|---|---|---|---|---|---|---|---|
| owner paused for 15 s | A | 528 | 0 | 680,067 | 95.3%, 30.7 s | ended | 10 s |
| the same | B | 286 | 0 | 139,626 | 99.6%, 25.7 s | ended | 14 s, in the pause |
| majority paused for 10 s | A | 175 | 0 | 172,508 | 99.8%, 22.5 s | ended | under 5 s |
| ten cores taken for 20 s | B | 68 | 0 | 182,727 | 98.9%, 30.4 s | ended | under 5 s |
| provider down for 30 s | B | 230 | not audited | | p99 31 s at second 275 | 1.2 million, hardly less at second 135, and gone by 250 | |
| owner killed | A | 252 | not audited | | still shedding at second 160 | | |

A shedding show answered 24,000 to 28,000 a second at best, of 25,000 that were offered. So the crowd that a fault leaves took minutes to drain.

These came later: [the backlog's order](bugs/live-holds-expire-behind-dead-ones.md), [pacing at the concurrency](bugs/holds-were-granted-beyond-the-concurrency.md) and [delayed refusals](bugs/refused-writes-came-back-at-once.md).
An outage with a takeover has not been run since.

By arithmetic, the provider's connections leave little to spare either. Seven eighths of what the other shows leave carry about 24,000 charges a second, so a crowd of 200,000 needs 50 s at best.

## The simulator

`RecoveryStoriesTest` sells 400 holds a second, at 70% of the owner's time and of the provider's connections. Its buyers return after half a second, and never give up. Each of seven faults must be over within 90 s, with no hold left uncharged that could have been charged.
When it was written, the slowest took 64 s. It found [one bug](bugs/calls-made-as-a-service-returned-joined-its-backlog.md). It does not show the full sale's failure: its rate is below the controllers' thresholds, and its buyers do not spin.

## A small sale

Three nodes and their load on four cores of a busy machine: `--rate 1500 --provider-connections 650 --provider-protocol http --connections 400 --duration 100s --at 8s:pause-owner:15s`, with few other shows and watchers.
One run each. **The first was already 4 s behind before its fault,** so this is weak evidence.

| | 429s | gave up | calm from second | wrong |
|---|---|---|---|---|
| refusals at once | 438,603 | 14,935 | about 100 | 0 |
| repeated refusals delayed | 223,468 | 6,183 | about 85 | 54 |

The 54 expired with no charge sent. They were granted in the takeover's first moment, by an owner that was left connections for about 100 holds a second. That fits [a crowd that was granted whole](bugs/paused-owner-starves-its-successors-charges.md), and was not traced further.
