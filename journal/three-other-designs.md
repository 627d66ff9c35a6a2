# Three other designs, built and dropped

Commit `540c26d` has all three, each behind a system property, and `87773b5` removes them.

    ./holdfast bench holds --rate R --warmup 4s --duration 7s -- --node-option=--rehearsal=7s --jvm-option=-Dholdfast.transport=io_uring

These are single runs on a 32-core virtual machine that ran nothing else, shortly before that commit, with every answer right.
The HTTP threads still [napped](beats.md) in all of them. The second figure at 20,000 is from an earlier round, not rehearsed. 120,000 was more than any of them could take within 10 ms.
Times are in milliseconds.

| | 20,000: p50 | p99 | cores | 120,000: answered | p50 | p99 |
|---|---|---|---|---|---|---|
| epoll, own log, workers (kept) | 2.16; 2.05 | 8.5; 9.0 | 3.93; 4.17 | 117,400 | 78 | 219 |
| `holdfast.transport=io_uring` | 2.22; 2.74 | 7.3; 9.8 | 4.69; 4.50 | 113,800 | 262 | 2,081 |
| `holdfast.log=rocksdb` | 2.21; 2.08 | 10.5; 12.5 | 3.99; 4.21 | 115,000 | 17 | 317 |
| `holdfast.turns=loop` | 1.90; 1.86 | 7.1; 7.4 | 3.81; 4.42 | 96,300 | 1,532 | 2,277 |

## epoll or io_uring

We expected io_uring to win on the HTTP threads, where one system call could send a whole batch of answers. It used
8 to 19% more CPU. Entering the kernel is not what costs: TCP and waking the receiver are, and they remain. In the run at
120,000 the load generator was late too, so that figure says little. Many container runtimes also forbid io_uring, so it would
have been a second path beside epoll. Netty's settings were its defaults but for larger rings; buffer rings were not tried.

## Our own log, or RocksDB's

The other log was a RocksDB of its own, with a key for each record, synced batches, recycled log files and no
compression. It recovered after `kill -9`. We expected it to cost much more CPU, and it did not: a sync costs the same
whoever asks for it. It lost on the tail. The gate's p99 was 7.5 against 4 in both rounds at 20,000, probably because it writes
every record a second time, into tables that nobody reads. It was also not taught to tell a torn write from damage (D5), which
ours does.

## Turns on the loop, or on their own threads

This one is closest. On the loop, a hold saves two hand-offs and the wait for a beat, and at 20,000 a second it was the
quickest. In a fleet of small nodes it saved about 18 points of a core for each, though the loop's nap saves more. But one
thread then does the work of two, and one show stopped at 96,000 holds a second. And one handler that blocks would stop
the heartbeats, which settles it.
