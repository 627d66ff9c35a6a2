# An independent test of admission by answers

Three nodes ran Larkfield at 9520fda2, or for the rows with a star at edc498af, whose code for calls is the same. Several clusters shared four to eight cores. The buyers and the provider were those of [checkout.py](../faults/outside/open/slow/staging/checkout.py).

It found that [a slower provider gets buyers refused](bugs/a-slower-provider-gets-buyers-refused.md), and that [a crowd swamps a small one](bugs/a-crowd-swamps-a-small-provider.md). These were the other runs. Holds last 10 s unless a row says otherwise.

| provider | buyers a second | result |
|---|---|---|
| queues, 100 a second, HTTP/1.1 * | 1,000 | None expired |
| queues, 200 a second, HTTP/2 * | 600 | None expired |
| queues, 50 a second, HTTP/1.1 | 1,000 | None expired. With 2d95dd09, 10,562 did |
| queues, 50 a second, HTTP/2 | 2,000 | 66 expired, all of the first five seconds |
| queues, 50 a second, HTTP/1.1 | 2,000 | No verdict: the test ran out of file descriptors |
| queues, 100 a second, HTTP/2, and stands still for 2.5 s | 1,000 | 357 expired, all granted before it stood still. With 2d95dd09 nearly all did |
| queues, 100 a second, HTTP/2; holds of 30 s | 2,000 | 384 had expired in one run, and none in its repeat |
| leaves a fifth unanswered; holds of 3 s | 300 | None was refused, and a fifth expired, as with 2d95dd09 |

`promise-check.py --seed 71307 --seconds 80` passed. A run with `--h2c` had no verdict, for want of `hpack`.

## Leads

- In the run with 384 expired holds, the provider had approved 33 of them in time, on streams that it took for open. Their attempts had probably timed out, which is outside P20, but their ages were not recorded. The repeat recorded them, and had no such hold.
- An object's first call is judged by the time-out of the node's latest call. So a show with very short holds may get other shows' first buyers refused.
- A show with holds of a day may queue an hour's charges. At a provider that serves in order, other shows' charges would wait behind those that have left.
- A chunked answer whose connection closes after the last chunk's size, with no empty line, is never taken.

Untidy answers, held last bytes and the timers' retries were only read. The node's memory and shared room were not reached.
