# What was not tuned for

The new engine was shaped by the sale, and nothing else may be slower than at 2a26d29. **Ten of thirteen medians are as good or better, and one is within 2%. Random gets from a giant object are 18% slower, and a chat's line 3 to 14%. Neither is mended.**

## Method

`bench/untuned.py --against` starts a cluster of each commit, warms both, and times them in ten short turns each, one request at a time from Python. The machine had other work, so read each row across, and not down.
Each row is one run. CPU is that of all nodes for one request, without the compilers. Times are in ms, with 2a26d29 first.

| | requests each, about | p50 | p99 | CPU |
|---|---|---|---|---|
| a hold | 1,700 | 1.81; 1.47 | 4.7; 4.8 | 1.79; 1.38 |
| a read | 3,800 | 0.71; 0.60 | 4.0; 3.1 | 0.67; 0.53 |
| a hold over TLS | 900 | 3.28; 3.03 | 7.2; **8.0** | 3.48; 2.75 |
| a hold with five replicas | 950 | 3.08; 2.78 | 6.9; **7.9** | 4.44; 3.47 |
| a transfer, until its receipt | 600 | 5.18; 4.36 | 10.2; **12.9** | 7.59; 4.93 |
| the same, for longer | 2,500 | 5.68; 4.68 | 14.7; 13.3 | 7.84; 5.48 |
| a chat's line | 1,350 | 1.93; **2.21** | 5.5; **6.5** | 2.01; 2.01 |
| the same, warmed for 70 s and not 45 | 1,350 | 2.59; **2.67** | 6.1; **8.1** | 2.64; 2.68 |
| 50 lines read, in those two runs | 2,100 | 1.45; 1.19 and 1.91; 1.39 | 5.2; 4.8 and 6.1; 5.3 | 1.28; 1.01 and 1.86; 1.29 |
| 1 MB written | 85 | 27.4; 22.6 | 51; 40 | 38.0; 29.7 |
| 1 MB read | 240 | 8.2; 8.1 | 17; 15 | 8.8; 8.6 |
| 1 MB written over TLS | 80 | 31.8; 22.8 | 55; 35 | 45.6; 30.1 |
| 1 MB read over TLS | 170 | 10.8; 10.2 | 84; 75 | 11.4; 11.0 |
| 100 random gets from an object of 400 MB | 440 | 3.91; **4.61** | 9.6; 10.2 | 3.89; **4.48** |
| 100 random scans of ten entries | 370 | 5.25; 5.33 | 11.0; 10.8 | 5.32; 5.34 |

The last six rows ran while both builds were still compiling. In an earlier pair of runs, one after the other and with less warming, the gets took 3.74 and 3.61, and 1 MB read over TLS 7.3 and 8.3.

## What is slower

- **The gets** take 24 µs each on the worker, against 19. That agrees with [what the new tables were known to cost](an-objects-tables.md): a row that is read is kept, and pushes another out.
  Scans of such a table already keep only one range in eight. The same rule for gets is the thing to try.
- **A chat's line** takes some 170 µs more on the loops, which now parse the HTTP too, and 45 to 80 more in its turn. The new build's compiler was also twice as busy, and the gap in the median shrank with more warming. We did not find the cause of its p99.

## Wrong guesses

- **That [shipping only to a majority](fewer-syncs-and-packets.md) makes a lone request's p99.** A third cluster, which shipped to all, ran in the two longer runs. A transfer's p99 was 14.6 there against 13.3, on a fifth more CPU, and a line's 7.8 against 8.1.
- **That a transfer's p99 had got worse.** It had in four short runs, each of which rested on a few slow transfers. With 2,500 it had not.
- **That one run after another would do.** That way the new build seemed half as slow again in the chat and in transfers, since the machine's other work had changed in between.

## Also seen

Six clients that each wrote 1 MB at once over TLS got a 429 for `link_full`. The owner's appends to a follower fill the 2 MB that also decide whether that node's requests are taken. 2a26d29 has the same rule.

## Against 0.1.0

These are 10d1326b and 522a9232 beside f19c17e4, which comes first, on twelve cores that were very full. No median and no CPU is over a tenth worse, once a row that was had been run again.

| | p50 | p99 | CPU |
|---|---|---|---|
| a hold; a read | 1.84, 1.20; 0.68, 0.58 | 9.6, 7.5; 3.9, 3.9 | 1.89, 1.08; 0.61, 0.51 |
| a hold over TLS; with five replicas | 3.78, 3.02; 2.86, 2.90 | 12.8, 12.9; 14.5, 13.6 | 2.91, 2.65; 3.84, 3.36 |
| a transfer, of only 200 | 19.3, 19.9 | 38, **45** | 19.4, 19.7 |
| a chat's line, twice | 2.70, 2.49; 2.76, 2.57 | 10.5, 9.4; 8.0, 8.3 | 2.36, 2.23; 3.14, 2.94 |
| 50 lines read, twice | 1.25, 1.23; 1.87, 1.45 | 6.2, **7.0**; 6.1, 4.6 | 0.98, **1.20**; 1.78, 1.37 |
| 1 MB written; read | 17.6, 17.8; 8.3, 7.9 | 31, 32; 15.8, 17.4 | 29.9, 28.1; 10.1, 8.6 |
| 1 MB written over TLS, twice | 24.7, 25.3; 20.2, 19.0 | 54, 49; 38, 32 | 35.6, **39.3**; 33.7, 30.7 |
| 1 MB read over TLS, twice | 12.4, 11.2; 11.1, 9.6 | 40, **81**; 25, 19 | 13.5, 11.8; 13.1, 11.1 |
| 100 gets; 100 scans | 4.31, 4.15; 6.37, 6.74 | 9.2, 9.2; 15.8, 13.1 | 4.76, 4.57; 7.99, 7.69 |
| 2,000 sockets and 12,000 echoes a second, both builds at once | 4.78, 3.19 | 39, 30 | 2.7, 2.6 cores |

With 60 to 100 threads waiting for those cores, three runs gave no figures. Twice a get from the large object was refused with 429, once by the old build and once by we do not know which. Once a new node with TLS was not ready in two minutes.
The sockets' p99s were then 134 and 178 for the old build and 271 and 4,342 for the new, in turn, and 23,216 against 405 at once.
