# What a crowd shares

**Decision.** On eight cores or more, the loop and the HTTP threads linger for 0.125 ms, and for up to 0.375 as the node's own clients go from 10,000 to 30,000 requests a second (`Lingers`). A hot object's thread spins only while its work takes a fifth of a core (`Spin`).

## The problem

At f19c17e4 the calm sale took 14 cores, where a bare program takes 8. Plain holds at 100,000 a second on 10,000 shows took 17, where Ratis takes 9.

## Where the cores went

These are profiles of a fast host (Zen 5), on which the two took 11.5 and 12.7 cores.

| cores | sale | 10,000 shows | the largest parts |
|---|---|---|---|
| loops | 3.2 | 2.3 | `send` 25% in the sale, the naps 7%, the tick 6%, Netty's parser 3% |
| HTTP threads | 0.1 to 0.6 | 4.1 | `send` 38%, the naps and `epoll_wait` 25%, Netty's parser 7% |
| workers | 1.9 | 3.1 | spinning: 0.3 cores in the sale. On 10,000 shows, 0.8 cores beside 0.1 of work |
| feeds; their encoding | 1.9; 0.6 | | `write` 84% |
| calls | 1.1 | | `send` 39% |
| log | 0.8 | 0.8 | the kernel, 85% |
| store, with compactions | 0.9 | 2.4 | |

A request needs one `recv` and one `send`, and a push one `write`. What can go is the waking: a nap costs about as much as a request, and twelve HTTP threads each woke for fewer than two.

## Method

`bench/knobs.py` in e1ae19ef changes the nodes' settings every three seconds of a run, in a drawn order. Waits are those of the median second, in ms.
The runs had 32 cores to themselves, and were ended before their audits. Compactions come in bursts, so "cores" leaves them out.

## What each change gained

Three runs on a slower host (Zen 3), which withheld 157, 7 and 24 core-seconds. Each row includes those above it.

| 10,000 shows | p50 | p99 | cores | of which HTTP; workers; loops, in the second run |
|---|---|---|---|---|
| as it was | 7.7; 4.1; 4.8 | 20.1; 13.3; 15.3 | 13.9; 15.8; 16.0 | 5.3; 4.9; 2.5 |
| **spinning only when busy** | 6.0; 3.8; 4.0 | 15.0; 9.3; 10.8 | 13.4; 14.6; 14.5 | 5.4; 3.3; 2.6 |
| **the longer linger** | 7.6; 5.3; 5.7 | 15.6; 9.9; 10.7 | 12.9; 11.6; 12.2 | 4.0; 2.7; 2.1 |
| fewer HTTP threads, and 0.8 between syncs | 7.1; 5.6; 6.2 | 12.9; 10.0; 11.4 | 11.8; 11.9; 12.3 | 3.8; 2.7; 2.0 |

The sale's host withheld 296, 19 and 19 core-seconds. In the first run the show was behind under every setting. Each row here differs from the first.

| the sale | p50 | p99 | cores | of which HTTP threads |
|---|---|---|---|---|
| as it was | 74; 4.0; 5.7 | 520; 18.9; 18.4 | 13.7; 14.3; 14.4 | 0.9; 1.6; 1.4 |
| **both changes** | 10.7; 4.8; 4.8 | 42; 11.0; 11.9 | 14.2; 12.9; 13.0 | 0.8; 0.5; 0.8 |
| a linger that stretches only from 40 requests, and 0.8 between syncs | 206; 4.6; 4.7 | 733; 12.8; 12.2 | 13.6; 12.6; 12.2 | 0.8; 0.6; 0.5 |
| four cohorts of watchers in place of eight, and 0.8 between syncs | 12.0; 3.8; 7.4 | 30; 11.8; 21.9 | 13.8; 13.4; 13.2 | 0.9; 1.4; 0.7 |

## By rate, not by requests in hand

In those runs the linger grew with the requests in hand. The sale's owner then always had the longest: its tickets count, and a longer linger itself keeps more in hand.
In later runs the sale's typical p99 was 8 to 10, where an earlier build had 6 to 7. The buyers' wait comes before the CPU, so the rule now goes by the clients' rate, which no wait can raise. The sale brings each node under 6,000 a second.

b8e6c6d2 has the rules behind one knob. These are three runs on Zen 3, whose host withheld 563, 286 and 93 core-seconds of the sales, and 178, 155 and 11 of the holds. Only the last of each says much about waits.

| | p50 | p99 | the gate's p99, at most | cores |
|---|---|---|---|---|
| **the sale, by rate:** 0.125 | 484; 9.8; 3.0 | 608; 30; 9.1 | 25; 15; 5 | 13.8; 13.4; 13.0 |
| by requests in hand | 109; 8.7; 4.3 | 312; 23; 11.3 | 17.5; 10; 7.5 | 13.4; 13.1; 12.6 |
| always 0.25 | 278; 13.2; 4.3 | 533; 35; 11.4 | 20; 15; 7.5 | 13.5; 13.2; 13.6 |
| **10,000 shows, by rate:** 0.375 | 6.1; 8.8; 5.1 | 14.1; 18.9; 9.1 | 7.5; 10; 5 | 13.3; 13.0; 12.2 |
| always 0.125 | 4.9; 7.5; 4.0 | 12.7; 20.6; 11.6 | 7.5; 12.5; 6.2 | 14.7; 14.4; 14.5 |

**So the sale still takes 13 cores on such a host, and we wanted 12.** The longer linger would save 0.4 of them. The pushes, the sockets and the syncs are the kernel's work, and the rest of the profile is flat.

## What lost

These had one run each, on the fast host.

- **No spinning at all** saved 0.2 cores in the sale, and took its p99 from 7 to 78. The show's thread was over half busy, and fell behind whenever it woke on a slow core.
- **A linger of 0.5 or 1** on 10,000 shows saved 1.5 and 1.8 cores, and took the p99 from 6 to 10 and 16.
- **A millisecond between syncs** saved 0.2 cores. Beside the longer linger it saves under 0.1, and adds to the gate's wait.
- **HTTP always on its own threads** cost the sale 1.3 cores, and doubled its p99.
- **Four cohorts** save 0.15 cores of encoding, and add to a lag that has little to spare.

A parser of our own for plain requests was not built. Netty's is 3% of the loops and 7% of the HTTP threads, which bounds the gain at 0.1 cores of the sale, for a second copy of the rules of framing.

Hosts of under eight cores linger as before. There a crowd in hand may only mean that the host is starved.
