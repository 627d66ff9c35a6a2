# Connections for a show that is behind

**Decision.** At a service that is full, each node keeps only the connections that its mean load needs (`Spares`), and a connection that has just been freed waits less for its next call.
Over HTTP/1.1 a sale that is behind now makes 27,000 calls a second. It was back 25 s after a paused owner and 29 s after a lost majority, where it had needed [36 and 37](room-to-catch-up.md). **The aim of 15 s is missed.**

## The problem

A sale catches up only as fast as its charges leave, which is the owner's connections over the time that each call keeps one. [More descriptors had gained almost nothing](room-to-catch-up.md#wrong-guesses), and nobody had counted why.
So we read each node's open files and calls under way, and the provider's sockets, every few seconds of a sale with a paused owner.

| of the provider's 8,192, at 60317689 | |
|---|---|
| the owner's, nearly all in use | 6,500 to 6,700 |
| four other nodes', in use for their 3,000 holds a second | about 800 |
| four other nodes', idle | **500 to 600** |

The provider was full in every sample, and the owner had 1,000 descriptors left. A pool kept whatever its last burst had needed, and up to 64 idle connections for 20 s. A node that has met a limit spreads its calls over all four pools, so it kept 256.

| a call keeps its connection for | ms, by reading |
|---|---|
| the provider's mean delay | 239 |
| its share of the abandoned payments, which hang for the time-out of 10 s | 20 |
| until its lingering thread reads the answer | 3 |
| to the first thread, which has the slots, and back | 6 |
| **one more linger**, since a pool reads its sockets before it writes | 6 |

## What changed, and what each gained

| change | measured by | before | after |
|---|---|---|---|
| `Spares`: once a service has denied it, a pool closes what has been idle for 200 ms, down to its mean load and a quarter | the owner's calls under way | 6,500 to 6,650 | 7,100 to 7,250 |
| The pass that calls wait for begins at once, but never two in a row. That is also up to 6 ms less from a hold to its charge | calls under way, over calls a second | 295 to 340 ms | 275 to 300 ms |
| A pool that is short of connections lingers for 2 ms, not 6 | | | not timed alone. By reading, 6 ms |

The first two rows are one unaudited run each, in turn, on 20 crowded cores with 1,000 watchers, where the provider itself waited for a core half of the time. That inflates the second row, and probably its gain too.
Neither of those sales caught up: both owners were still behind from the opening when they were paused, and so froze with 7,200 connections.

These are all the runs on 32 EPYC cores, one each of 2421995a, audited, with every answer right. They were not run in turn with the older build, whose figures are from [another day](room-to-catch-up.md#after).

| `--at 8s:` | back, s | before | gave up | before | steal, s | while it was behind |
|---|---|---|---|---|---|---|
| `pause-owner:15s` | **25** | 36 | 15 | 2,155 | 3 | 7,200 calls under way, 27,000 a second, 266 ms each. The other nodes had 870. The show's thread was 88 to 96% busy |
| `pause-majority:10s` | **29** | 37 | 196 | 2,247 | 9 | the same |

## Options

| option | why not |
|---|---|
| Close by the load of the moment | What is closed in a lull goes to the node that is behind, so a quiet node would sink below its mean, and never catch up |
| Keep some calls waiting in each pool, so that a freed connection is used at once | It could save 2 ms more. But calls that hang would then take the connections that are reserved for other kinds |
| Pipelining, or a connection for each call, which a frozen node could not keep | One buyer's answer would wait for another's. A dial for each call rules out TLS |
| Send watchers away when calls lack sockets | Larkfield's contract says that they stay |

## Costs

A node that has been denied keeps a quarter to spare for a minute. A larger burst waits for an answer or a dial, and a dial may be denied.

## What stands in the way

- **The provider's limit.** All 8,192 connections at 260 ms, less the other shows' calls, would carry 28,500 a second. We are at 95% of that. One kind of call may also have only 7,168 slots, which are seven eighths of Larkfield's concurrency, and the owner's descriptors end near 7,300.
- **A frozen owner keeps its 5,400.** Its successor had 2,100, and made 7,700 calls a second, so the pause leaves a debt of 190,000 holds. To be back in 15 s needs about 29,500 calls a second, beyond the provider's limit. HTTP/2 needed 2 s.
- **The show's thread** is nearly full at this rate on a slow core.
- **After two deaths** an owner with 12,500 watchers still lacks descriptors. Only the choice of the owner can mend that. We did not run that case, the surge or the long outage again.
