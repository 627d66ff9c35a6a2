# Watchers yield to buyers while a node is short of CPU

**Decision.** While a node's loop spends a fifth of its time waiting for a core (`CoreShortage`), a watcher that has just had news waits four intervals for more. A crowd is then pushed to every 2 s.
That takes about two cores off a starved sale on 32: 1.3 in the nodes, and the rest in the watchers' own processes.

## The problem

With a third of each of 32 cores taken, the machine was full. The feeds' threads took 3.2 cores, and the benchmark's watchers 2.2. They took that whether buyers waited 3 ms or 10 s.

## What a longer interval gains

One sale on 20 cores, of which a third was taken, with the interval changed every 8 s. It had no audit, and at most 0.1 cores of steal. It was far behind throughout, so it made about half of the usual changes.

| interval, in the order run | the pushing threads | their helpers, which encode | the watchers' processes | answered a second |
|---|---|---|---|---|
| 2 s, still compiling | 0.58 | 0.26 | 0.87 | 9,250 |
| 0.5 s | 1.81 | 0.29 | 1.39 | 12,539 |
| 2 s, with a profiler on | 0.70 | 0.43 | 0.90 | 12,588 |
| 0.5 s | 1.80 | 0.38 | 1.37 | 11,573 |
| 4 s | 0.56 | 0.53 | 0.88 | 14,736 |

The cores are clear, and the answers are too noisy to rank. Four seconds save little more than two, since what is left is mostly bytes. They would also need a heartbeat in between.

## The rule

- **The sign is the loop's wait for a core,** from Linux's `schedstat`, averaged over 2 s. In a calm sale it is about 1%, and with a third taken 55%. One bad moment delays nobody.
  The threshold was a tenth at first. But in a sale of half the size on 20 cores the loops waited 12%, while buyers had a median of 4.8 ms, and its watchers were slowed for nothing: their p99 was 1,204 ms, with 25 core-seconds of steal.
  With a fifth, the same sale had 270 ms and every answer right. But it had only 2 s of steal, and its loops waited 7%.
- **Only a watcher that has had news waits longer.** One that had none keeps its usual turns, which cost no system call. So heartbeats, pings and closes come as before, and the longest interval stays below a heartbeat's 2.5 s.
- **The cohorts stay as they are,** and only their gaps grow. More cohorts would mean more encodings.
- **Newcomers to a large view wait for the end of their second,** and share one encoding of it (`Room.awaitsOthers`). By itself that took one relay's helpers from 0.111 cores to 0.090, and from 0.188 to 0.124 on slower cores. A small sale with it, on five swamped cores, had every answer right and no watcher cut off. One on 20 cores was stopped before its audit ended.

| not chosen | why |
|---|---|
| buyers' waits, or a line, as the sign | If the show's thread is full on another machine, slower pushes here help nobody. |
| the pushers' own wait for a core | They share a corner of the host with bulk work, so they wait in a calm sale too. And a thread with few watchers waits longer than it runs. |
| an interval in proportion to the shortage | It is a controller, and would settle where both sides still suffer. |
| nice pushers | Each of twenty needs a tenth of a core, and mostly gets that at any weight. A weight low enough to matter makes heartbeats late, and a feed's code that gets no core for 2 s is given up with all its watchers. |

Only the chosen one was built.

## The wrong guess: longer intervals cost no more encoding

With the rule on, helpers took 1.2 to 1.4 cores in a sale, where they had taken 0.4 to 0.8. One cause was [decoding for each message](folding-for-few-watchers.md#wrong-guesses). The other was older.

A newcomer joins its cohort at a version of its own, and so needs a message of its own. That was meant to happen once. But when an encoding takes longer than the 10 ms between two pushes, the next one ends at a later version, and the two groups never meet.
Longer intervals and a starved host both bring that about. A relay with eight cohorts made some 600 encodings in 25 s, in place of 100.

Now a cohort's messages are all made under one hold of the lock, and end at one version (`Pass.unite`). In a trial of one relay with 50 slow readers and 20 newcomers a second, that alone took its helpers from 0.41 cores to 0.15.
In the sale, on 20 cores with a fifth taken, the two mends together took the helpers from 1.2 to 1.4 cores down to 0.34 to 0.47. Each is one run with next to no steal, and the second answered a quarter fewer buyers, on a machine that others were loading.

## On 32 cores

These are single runs of 20 s with no audit, before newcomers were gathered. The later ones have other changes too, and their steal was not noted here.

| cores | pushers | helpers | the watchers' processes | the loops' wait for a core |
|---|---|---|---|---|
| a third taken, before | 2.4 | 0.8 | 2.2 | 55% at the owner |
| a third taken, after | 1.1 | 0.8 | 1.3 to 1.6 | 48 to 57% |
| half taken, after | 0.9 | 0.4 | 0.9 | 61 to 73% |
| calm, after: the rule does not act | 2.2 | 0.7 | | 1% |

## The price

On a node that is short of CPU, a crowd's maps are up to 2 s old, and a few watchers' 40 ms in place of 10. A newcomer waits up to a second more for a large first view. Off Linux the rule never acts. Nor does it where the host takes time from a machine whose threads never queue.

## What stands in the way

The pushing threads still take 0.7 to 0.85 cores, four fifths of it in the kernel's `send`: 25,000 messages a second, of about 50 kB each. The watchers' processes take 0.9 to 1.3 to read them. Only fewer bytes would help, and the contract fixes those.
The helpers encode each change once for each of eight cohorts, and again for each slow reader.
