# Objects that are used once leave early

**Decision.** A small object that has had only one request or message is evicted once a thousand others have been loaded after it. If it comes back soon, it stays like any other (`Newcomers`).

## The problem

Tickets load thousands of accounts a second, and most are not used again for minutes. The cache kept each until 256 MB had filled. An activation is a hundred or so small objects,
so each was marked and moved by several young collections, promoted, and then marked by every old one. The collector took nearly as much CPU as all the turns.

## What we measured

Three nodes and the generator shared ten cores. The sale had 5,000 holds a second, each with an account, and 1,200 on 12,000 other shows, which gives each node most of the cold traffic of a full sale's node. Each row is one run of 35 s.

| cores | young collections | old | turns | all |
|---|---|---|---|---|
| least recently used alone | 0.60 | 0.29 | 0.99 | 6.11 |
| one-time objects leave early | 0.19 | 0.04 | 1.17 | 5.80 |

**The collector's work fell by three quarters, and the further loads took back a quarter of that gain.** The second run was slower to get through its cold start (a p99 of 3.9 s against 0.9), and they were alike from the thirteenth second on.
More loads while the code is still being compiled may be part of that, but one run each cannot say.

## What else we weighed

None of these was built.

| option | why not |
|---|---|
| A smaller cache | One-time objects would still be promoted, and would push out those that are in use. |
| Evict after a short idle time | A quiet node would then load every object for every request. A count only matters where there is churn. |
| Caffeine's W-TinyLFU | It admits everything until the cache is full, and it is the filling that costs. Nor can an entry refuse to be evicted, as one with unsaved writes must. |
