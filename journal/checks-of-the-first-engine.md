# Checks of the first engine

Unless it says otherwise, each run of the check was with TLS on, and of Larkfield alone. The runs of Notebooks are in [the journal](notebooks.md).

None of these checks found the late timers that 95c6aea [mends](beside-the-hot-turn.md), nor the crowd that [was not shed](overload.md#a-crowd-that-stays-outside).
`PaceStoriesTest` and `CoDelTest` are what test those fixes.

## On one machine

At d4d1ba8, the long form ran on a 32-core machine for 18 minutes, with seed 769389906: **20,175,705 operations, 748 faults, and no promise
broken.** 6,464,850 holds were granted, and the longest wait for service at full strength was 18.3 s. It was run once. It had also passed at 95c6aea, with 610 faults, at f5e00cf, with 752,
and at fadd3ae, with 532.

On one machine the check has also failed, on `SERVICE`:

- At 2947583, in the long form without TLS (seed 163400371). With the coordinator dead, hand-overs shut 19 of 80 shards for 70 s. The hand-over
  has since been [rebuilt](takeover.md).
- At b603f79, with `--clusters 2 --rate 3000` (seed 128819009), at a load average of 150 to 200. A node took 28 s to start, so all its replicas were replaced,
  and the balancer was still moving them back when the minute ended. It finished 3 s later. A shard on the move counts as short, though it has its
  three voters. Nothing was changed for this.
- At fbaa771, with `--tls` (seed 270105002), twice on an overloaded machine. A node took up to 73 s to start, and then 39 s, after which a shard was still moving when the minute ended.
  [Repair and balancing were not at fault](bugs/slow-start-and-moving-shards.md).
- At 50b9371, in the long form (seed 332512960), in the same way, on a machine that the check had saturated before other work joined it. **28,835,449 operations and 459 faults broke no other promise**
  ([more](../faults/outside/verdicts.md#at-50b9371e)). An earlier try, at fd075b4, had ended so after 2.9 million.

## On five machines

At d4d1ba8, and before that at 95c6aea and f5e00cf, five 8-core virtual machines 1 to 4 ms apart each ran a node with a 3 GB heap, and three also ran the coordinator. A sixth,
by which the others set their clocks, ran this, with each node listed four times. Claiming 16 processors gives the check four I/O threads;
with two, it cannot offer the load.

    HOLDFAST_JAVA_OPTS="-Xmx27g -Xmn1g -XX:+UseParallelGC -XX:ActiveProcessorCount=16 -Djdk.virtualThreadScheduler.parallelism=3" \
        ./holdfast check --tls=DIR --rate 46000 --hot-percent 95 --watchers 16 --season 1200000 --seats-per-operation 10 \
        observe --seconds 380 --provider h2c://0.0.0.0:9000 NODE_URL...

A power loss kills the processes and drops their unsynced writes. The faults came in this order:

1. The hot show's owner is paused for 15 s.
2. Each machine in turn is cut off from the other four for 7 s, and then three from two. Clients still reach all.
3. Each machine in turn loses power.
4. Three lose power at once, with the coordinator's majority. Then the other two, so every shard has lost a majority.
5. All five lose power at once.
6. The machine of the hot show's owner loses power (not in the `no-sync` runs).
7. The machine of the hot show's owner is destroyed. At d4d1ba8, 40 s of load or more followed, and then the closing audit.

| commit | server | log | run folders (D2) | operations | hot holds in the median second: answered, granted | longest wait for the hot show | verdict |
|---|---|---|---|---|---|---|---|
| d4d1ba8 | real | cached | kept | 12,990,951 | 31,718, 23,629 | 13.4 s | no promise broken |
| d4d1ba8 | real | cached | removed | 14,191,335 | 34,414, 25,256 | 13.4 s | **`TIMERS` broken 19 times**, by the test's own clock setter |
| d4d1ba8 | real | cached | removed, with that setter mended | 13,469,495 | 32,726, 24,093 | 13.0 s | no promise broken |
| d4d1ba8 | `no-sync` | cached | removed | 10,855,117 | 31,369, 23,357 | 55.3 s | **fails as it must**: `SAVED` 16,863 times, `NO_LOST_EFFECT` 27,387 times, and five more |
| f5e00cf | real | cached | kept | 9,268,720 | 24,030, 18,436 | 16.0 s | no promise broken |
| f5e00cf | real | cached | removed | 9,698,867 | 25,366, 19,184 | 22.4 s | no promise broken |
| f5e00cf | real | `O_DIRECT` | removed | 10,931,878 | 26,552, 20,254 | 14.4 s | no promise broken |
| f5e00cf | `no-sync` | cached | removed | 8,851,598 | 27,742, 20,874 | 61.1 s | **fails as it must**: `SAVED` 53,411 times, `NO_LOST_EFFECT` 70,084 times, and six more |

- Each row is one run. The `O_DIRECT` log was run only at f5e00cf. At 95c6aea, both real runs passed and `no-sync` failed.
- The 19 were holds that expired 8 to 129 ms early, all within 0.2 s. The script that keeps the clocks in step [had a bug](separate-machines.md#a-third-change-the-clock-setter), and
  had just moved one node's clock by 142 ms. With it mended, and the same check, load and faults, no clock was read more than 0.4 ms off.
- In each real run the pause, the destruction and at least one lone power loss hit the hot show's owner.
- The medians are over all seconds in which the hot show answered. In the real runs at d4d1ba8, 86 to 89% of those had 20,000 answers to holds or more, and 77 to 86% as
  many grants. The lower rates of f5e00cf [seemed to be the machines](separate-machines.md#the-power-test-again-at-f5e00cf), so the rise may be too.
- The waits of 13 to 16 s followed the loss of all five. That of 22.4 s, and one of 23.5 s at 95c6aea, followed the owner's alone, 3 and 6 s after a rebooted follower had come back and before it
  had caught up. With one trusted voter, the shard waited for the owner's machine, as D3 demands.
- The check repeats only a hot show's newest keys. So in the real runs at d4d1ba8, a script beside it repeated older holds from the record, up to six minutes old. All 64,181 that were answered got their first answer.
- There were 16 watchers at a time, not 50,000.
- Without syncs, all 80 shards shut. An operator accepted the loss, so that the closing audit could read what was left.

Earlier runs, at lower loads and without TLS, [broke `TIMERS` once](separate-machines.md), because the machines' clocks were 18 ms apart.

## In the simulator

At d4d1ba8, **seeds 1 to 100,000 all passed**: 3,174,744 faults, 1,195,055 takeovers and 10,335,180 holds, in 423 simulated hours.
Eighteen 8-core machines each ran `./holdfast simulate --from FIRST --seeds N` for their share, in 33 to 49 s. They had also all passed at 95c6aea and with the code of f5e00cf.

At a58e84c, 100,000 fresh seeds passed too, and one of 3,000 with `--losses` [failed](../faults/outside/verdicts.md#at-a58e84c9).

Any change to the code makes each seed another run, and four earlier sweeps each found one rare failure. None lost anything, and each is mended and has a test of its own:

| commit | seed | what happened |
|---|---|---|
| fadd3ae | 71681 | A turn that had been fenced [spun for ever](simulator.md) on a store that was dropped. |
| dfda18e | 46705 | With the coordinator down, [a claimant that was far behind](takeover.md#a-claimant-that-is-far-behind) could not catch up. |
| 26de721 | 47888 | One stuck message [held up its shard's whole outbox](bugs-found-by-the-simulator.md) for ever. |
| 6fd3d87 | 76271 | A replaced node [deleted its copy too early](bugs-found-by-the-simulator.md) in its start, was killed, and then called a sound disk lost. |
