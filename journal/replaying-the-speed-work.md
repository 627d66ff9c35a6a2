# Replaying the speed work from outside

An independent test of c623e1b5, on real nodes that shared four cores with their load. **No write was lost, and no answer was wrong. Three ways of plain use stop a feed's watchers.**

## What broke

| what a user sees | control | cause | script |
|---|---|---|---|
| One feed's fold takes about 1 ms, and it has 2,000 changes a second. Watchers of **another object** on that node get no frame for 19 to 91 s. Three runs of three. | 50 a second: under 1.5 s | `Mirror.applyQueued` folds on a thread that serves watchers until the queue is empty, which it never is. A thread dump shows it. | [a-busy-fold-freezes-other-feeds.py](../faults/outside/mended/a-busy-fold-freezes-other-feeds.py) |
| The same feed gets 40 requests of 250 changes at once. Its watcher is closed with 1011, and the node gives no view for 46 to 52 s. Three of three. | a second between the requests | Sixteen pushes, of any size, share one limit of two seconds. | [a-burst-fails-a-sound-feed.py](../faults/outside/mended/a-burst-fails-a-sound-feed.py) |
| One watcher of a busy feed stops reading for 12 s. The watcher beside it, which kept reading, is closed with 1011 too. Three of three. | a pause of 2 s | All that it missed is merged into 43 MB, though the view has 12. A message over 32 MiB ends the mirror. | [one-late-watcher-closes-all.py](../faults/outside/mended/one-late-watcher-closes-all.py) |

All three [are fixed](bugs/a-feeds-backlog-was-charged-as-one-call.md). They broke P38, P39 and P89. In one run each, 2d95dd09 failed the second script too, after 15 s and not 3, and failed the third's control. Neither was traced.
The third showed only with a receive buffer of 1 MiB, since on loopback the kernel's own took in much of what the watcher had missed.

## What held

[replay/check.py](../faults/outside/replay/check.py) has objects run a seeded script of puts, removals, reads, scans, timers, guarded calls, messages and deletions, and note every turn.
Its judge runs the same script on plain maps. It compares each read, answer, repeat, view and call, and all maps at the end, and again after all nodes have been killed.
An application that dropped one put and one cancellation in 10,000 was caught for both.

| seed | requests | what was special |
|---|---|---|
| 1 | 493,000 | a deploy, a kill and pauses |
| 2 | 543,000 | heaps of 192 MB; also stops, and cuts of a node's link port |
| 3 | 458,000 | four nodes of 2 to 8 cores' capacity and large writes; starved owners and an emptied disk |
| 4 | 768,000 | monotonic clocks leap by over three hours in all, so keys change their generation; handlers throw |
| 5 | 180,000 | 150 objects on heaps of 128 MB |
| 6 | 539,000 | 31 pauses of a busy owner just after a follower had fallen behind |
| 7 | 666,000 | wall clocks go back by up to a minute while timers throw |
| 8 | 527,000 | one object with calls, through six restarts and a deploy |

The rate was at most 8,000 requests a second, of up to 40 steps each. Eight shapes of heavy use of maps, timers and messages, on heaps of 256 MB, gave no sign of a node that died.

## Leads

- Nodes of 128 and 256 MB still say that the heap has all but run out, and once reloaded an application that keeps nothing. Histograms showed about 80 MB alive.
- Two objects that sent 55,000 messages a second to many receivers had 4% of other objects' requests refused as `node_full`. Timers with names of 900 bytes did as much with `log_full`.
- A late watcher's merged message may also use up the two seconds, and a newcomer on a slow link may be late enough. Neither was tried.
- By reading, `Pace.isCrowdedBy` also holds back the repeats that block a timer, whenever uneven answers pass for a queue.
- Not tried: young timers on a full disk, five replicas, 65,536 shards, and the longer lingers of a large host.
