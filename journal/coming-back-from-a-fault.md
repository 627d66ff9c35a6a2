# Coming back from a fault

**The goal** is [the benchmark's four verdicts](../bench/README.md#a-cluster-of-its-own). **The full sale misses the second after every fault that was tried.** Its holds no longer expire in masses, but its buyers wait instead.

## The full sale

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

These came later, and **none has been run at the full rate:** [the backlog's order](bugs/live-holds-expire-behind-dead-ones.md), [pacing at the concurrency](bugs/holds-were-granted-beyond-the-concurrency.md) and [delayed refusals](bugs/refused-writes-came-back-at-once.md).
Nor were an outage with a takeover, or four faults in one sale.

By arithmetic, the provider's connections leave little to spare either. Seven eighths of what the other shows leave carry about 24,000 charges a second, so a crowd of 200,000 needs 50 s at best.
Untried: lend the last eighth while no other kind wants it; let `BacklogWindow` allow answers 100 ms, and not 10.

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

The 54 expired with no charge sent. They were granted in the takeover's first moment, by an owner that was left connections for about 100 holds a second. That fits [what is left](bugs/paused-owner-starves-its-successors-charges.md) of an earlier bug, and was not traced further.
