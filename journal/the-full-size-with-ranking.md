# The full size, with hosts that are ranked

## The question

Among 309 hosts [the sale collapsed](where-the-time-goes.md), and never caught up. Among 33 it now [survives its owner's faults](the-best-host.md#among-33-hosts).
**Does it reach its full rate among 309 within 15 s, and again within 20 s of a power loss?** And do holds still expire wrongly, once watchers and providers have machines of their own?
No smaller fleet answers that: the packets of a write, the number of starved hosts and the owner's fan-in all grow with the size.

## The answer

**It had its full rate 6 s after it opened, and 2.8 s after its owner lost power.** Nothing was given up, and every answer was right, over 25 million holds, 12 million tickets and every watcher.
3,752 holds expired, all of the hot show, whose buyers abandon one in 500. Another 401 were late while in doubt after the new epoch, as the contract allows.

This is one run of e2ab53f2, which took 402 core-hours. **It does not show which change did it.** These hosts lost 10% of their CPU where those of the collapse lost 16, and the owner lost at most 1.5 cores where that one lost 4 to 5. No owner was starved or stopped, and no tour was run.

    bench sale --warmup 50s --duration 105s --watchers 50000 --other-shows 2000000 --other-rate 160000 \
        --other-with-account 0.5 --patience 60s --lag-sample 16

There were 279 hosts of four cores and 30 of eight, and three coordinators. Forty machines had the buyers, 15 the providers, 40 the watchers, and one the backup's SeaweedFS. Packets cross a tunnel that uses the hosts' cores, and machines differ by up to a factor of two.
The owner lost power at second 42, once the sale had caught up, and stayed down. Its machine then reset connections, so it was found dead sooner than a silent one would be. The watchers' lag is timed on one arrival in 16.

## Where the time went

`bench/timetable.py` printed this. The limits are 18 s for the start, 0.2 s for the shows, 10 ms for a request, 0.4 s for an opening and 2 s for a power loss, [as counted before](where-the-time-goes.md#how-the-limits-are-counted).
The *full rate* is the first of three seconds with a p99 within 250 ms, and a *bad* second has more. A host is done once 99% of what it forwards takes under that.

| phase | start | making shows | steady | opening | power lost |
| --- | --- | --- | --- | --- | --- |
| from second; lasted | -133.2; 69.7 | -63.5; 15.0 | -24.2; 24.2 | 0.0; 42.2 | 42.2; 62.8 |
| full rate after, s |  |  |  | 6.0 (12 bad of 42) | 2.8 (14 bad of 63) |
| a median within 100 ms after, s |  |  |  | 4.0 (4 bad of 42) | 2.8 (3 bad of 63) |
| half; 90%; the last host done, s | 41.1; 42.1; 44.1 | 6.5; 6.5; 6.5 | 0.2; 0.2; 5.2 | 3.9; 4.0; 6.9 | 1.7; 2.7; never |
| the last host: its stolen share; the median's | 1%; 2% | 28%; 5% | 40%; 7% | 7%; 6% | 0%; 8%, and the fault |
| the hot show's typical p50; p99; worst p99, ms |  |  |  | 34; 200; 1,720 | 28; 170; 1,679 |
| the other shows' |  | 12; 110; 110 | 14; 160; 274 | 14; 133; 303 | 15; 140; 700 |
| given up | 0 | 0 | 0 | 0 | 0 |
| writing turns a second | 284 | 131,014 | 453,433 | 505,884 | 505,359 |
| mean wait in the line; forwarded; mailbox; gate, ms | 0.1; 228.5; 12.0; 82.4 | 19.1; 89.6; 4.4; 36.3 | 0.1; 14.5; 1.5; 6.7 | 1.1; 14.1; 2.0; 7.9 | 0.7; 14.7; 1.8; 7.2 |
| computing; compiling, % of all cores | 18.7; 15.1 | 6.5; 14.9 | 10.4; 2.9 | 11.5; 2.9 | 11.8; 1.6 |
| sending: the node; other processes and the kernel | 1.4; 2.7 | 1.9; 14.0 | 3.2; 25.0 | 3.6; 27.4 | 3.6; 27.4 |
| disk: computing; idle with a sync under way | 1.3; 0.4 | 0.9; 0.8 | 2.5; 3.8 | 2.4; 3.5 | 2.5; 3.6 |
| stolen; taken by the fault | 2.8; 0.0 | 9.1; 0.0 | 10.7; 0.0 | 10.0; 0.0 | 10.4; 0.0 |
| idle | 53.6 | 49.6 | 44.6 | 41.7 | 41.8 |
| threads that wait for a core | 75.3 | 92.0 | 76.8 | 89.5 | 84.2 |
| the backup's longest lag, s | 8.5 | 9.0 | 10.5 | 9.5 | 11.3 |

**The machines still mostly wait:** they compute for 14% of their time, send for 31%, lose 10% and idle for 42%. Half and 90% of the hosts were done within a second of each other, since all waited for the one owner.
The last to make its shows and to be steady had lost 28 and 40% of their CPU.

- **The opening.** The show had a large owner after 1.5 s, which granted up to 29,600 a second while it compiled on 1.6 cores and seeded two followers. Those were trusted at 5.4 s.
- **The power loss.** A follower served 0.6 s later, and granted 36,000 in its third second. The dead voter was replaced after 41 s, of which 30 are the grace period.

## What stands in the way

| | the measurement |
|---|---|
| A quarter of the seconds have a p99 over 250 ms, and the typical one has 170 to 200. | The owner's mailbox takes 2 ms and its gate 10, and the other shows' p99 is 140 too. We take it for the hosts that lose CPU, up to 2.2 of four cores, at which some buyers enter. It was not traced. |
| The backup lags by up to 11 s, where 33 hosts had 3. | Its one machine lost 1.3 cores, and serves 309 writers through one tunnel. We did not tell that from the time of reading it back. |
| Nine hosts cut their watchers off. | [Their feed was blamed for the collector's time.](bugs/a-feed-was-blamed-for-the-collector.md) |
| Nine times, a node could not connect to its provider in time. | The slowest charge left after 12.8 s, and the audit found no hold that expired uncharged. It was not traced. |
