# The baseline

The tag `baseline` is commit `5749873`: the first at which all three workloads ran at full size with
every answer right. Nothing in it was tuned. Later versions are measured against it, so the workloads'
flags keep their meaning.

One run each, on an otherwise idle virtual machine with 32 cores (AMD EPYC), which the servers and the
load shared. Times are in milliseconds.

| `./holdfast bench` | answered/s | p50 | p99 | p99.9 | gate p99 | charge p99 | watcher p99 | servers' cores |
|---|---|---|---|---|---|---|---|---|
| `onsale` | 19,976 | 3,080 | 5,767 | 5,931 | 10 | 5,767 | 68,157 | 17.3 |
| `rush` | 20,014 | 1.39 | 1,262 | 1,319 | 10 | 1,294 | | 7.5 |
| `fleet --duration 30s` | 3,327 | 1.84 | 5.76 | 9.66 | 3 | 5.34 | | 5.7 |
| `holds --duration 60s` | 19,984 | 1.48 | 189 | 322 | 4 | | | 6.0 |

`holds` is one show on three nodes, and made 7.75 writes for each sync. The gate's figure is the upper
bound of a histogram's bucket.

The gate was never the trouble: it met its 10 ms at once. The buyers waited in front of the turn, for
code that was not yet compiled, for heap pages that had never been touched, and for a hot object that
had too little headroom to work off either backlog. See `the-hot-turn.md` and `cold-start.md`.
