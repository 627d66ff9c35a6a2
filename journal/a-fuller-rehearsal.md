# A fuller rehearsal, and why the compiler still speculates

The [rehearsal](cold-start.md) now does what a sale does, and takes no longer than before. In a sale's first five seconds, a node compiles and throws away
about half as many methods as it did. The JVM's flags are unchanged: those that stop it from throwing code away cost 10 to 20% of the hot threads' speed for ever.

**The buyers' p99 in the first five seconds has not been shown to be within 10 ms.** All runs below shared a 32-core EPYC with builds, at a load average of 40 to 60,
and each was made once. The counts of methods mean more than the waits.

## The problem

In a sale's first seconds, the compiler threads of each node took about a core. We counted why, with
`--jvm-option=-Xlog:jit+compilation=debug,deoptimization=debug:file={name}.jit:utc`. Most of C2's work was on methods that it had never compiled, because the rehearsal had run them too rarely or
not at all: the overlay, the store, calls and messages. The rest was recompiling, after a branch was taken or a class was met for the first time.

## What was added

The node adds these to any application's rehearsal:

- One request in 64 that has a key goes out on two connections at once.
- The stand-in services answer one call in 50 with a 500.
- Every 200 ms, one node's loop stops for 15 ms, so that queues and large batches form.
- The throw-away nodes checkpoint after 1 MB of log, where a real node waits for 64. So they drain to RocksDB and read from it. Their caches are 2 MB, and idle objects go after half a second.
- Busy objects' ids differ in length. Ours were all six characters, so the store's buffer for a key had never grown, and that one branch caused 20 traps on three nodes.

Larkfield's visits now have listings, reads of accounts, parties of up to 16, hundreds of quiet shows, and a ticket for every other hold, mostly to an untouched account.
A destination is rehearsed only in its own protocol, since its URL fixes that for the life of the process.

| in the first 5 s, on each node | nodes, holds a second | compiled for the first time | compiled again | thrown away |
|---|---|---|---|---|
| before | 3, 6,000 | 241 to 315 | 66 to 96 | 51 to 81 |
| all but the ids' lengths | 3, 6,000 | 73 to 141 | 33 to 52 | 27 to 51 |
| all | 5, 12,000 | 98 to 172 | 26 to 52 | 19 to 34 |

The rows also differ in other ways. Turns were rewritten around batches between the first and the second, and the first row's nodes got through 11,000 requests
in their rehearsal where the others got through 26,000 to 39,000. In the last run, the p99s of the first four seconds were 26, 12, 5.1 and 4.6 ms.

## JVM flags

On a busy machine, two runs differ by more than these flags do. So each of five nodes got its own flags, through `--jvm-option=@{name}.options`, in one `fleet --zipf 0`, which loads all nodes alike.
The times are user CPU in milliseconds a second, from the 14th second to the 24th.

| flags | thrown away in the first 5 s | turns | loop | calls |
|---|---|---|---|---|
| ours | 11 | 186 | 269 | 89 |
| `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`, so that C2 compiles untaken branches too | 1 | 221 | 303 | 111 |
| the same, and C2's thresholds at about a fifth | 1 | 221 | 293 | 120 |
| those thresholds alone | 17 | 215 | 293 | 113 |
| G1 in place of ZGC | 10 | 187 | 266 | 101 |

Without speculation almost nothing is thrown away, in a sale too (3 to 6 methods). But headroom on the turns and the loop is worth more than that, and a node with headroom rides a recompilation out.

ZGC's entry barriers were 2.3% of the request threads' samples in two profiles of a sale, and 0.3% in two other profiles. Each collection arms them again, so they follow
the rate of allocation. G1 saved nothing that we could measure, and it pauses. A larger heap would collect less often, but a node must fit in 2 GB.

## Wrong guesses

- That lower thresholds would help. C2 compiled a thousand more methods in the rehearsal, and threw twice as many away there.
- That scraping the metrics caused the traps in the JDK's streams. We scraped a throw-away node five times a second, the traps stayed, and we took that out again.

## What is left

The traps that remain are in streams, in the contended paths of concurrent queues, in the decoding of rare protocol messages, and in the feeds' `Spool`, which needs several
watchers to share a large frame. Over HTTP/1.1, a sale's first second also opens thousands of connections to the provider, which no rehearsal can do beforehand.
