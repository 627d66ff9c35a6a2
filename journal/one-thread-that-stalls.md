# One thread that stalls

**Decision.** Only a stall of the whole node causes doubt by itself. After a stall of one thread, an HTTP/2 connection must first show that it has drained. [The last section](#the-cure) has the reasons. Its rule for HTTP/2 [has since been replaced](bugs/one-stalled-thread-made-holds-late.md).

## The problem

The audit of [a sale among 33 hosts](an-unannounced-sale.md#the-power-cuts) found 91 holds that were held two seconds late, with no cause of doubt that it could see. The four that it showed were abandoned holds, which were then paid.
The show had never stopped answering. The owner's log said nothing, and a doubt's row is deleted with its call, so no cause was left to read.

## What we found

An owner with 8 cores has two threads for calls. We stopped the second for 350 ms with `ptrace`, 13 s into a sale with the same 40 abandoned holds a second, and left every other thread running:

    ./holdfast bench sale --nodes 3 --rate 10000 --abandoned 0.004 --duration 30s --watchers 0 --other-shows 100 --other-rate 100

| | the fleet | one thread stopped, one run |
|---|---|---|
| late holds with no visible cause | 91 | 109 |
| those shown | paid, 1.96 to 2.06 s late | paid, 2.00 s late |
| the first of them came due | at 39.7 s, by its version | at 13.2 s, in the stall |
| the longest wait of a buyer in that second | 367 ms, the worst of seconds 23 to 42 | 28 ms |

So a stall of one thread gives the same picture, and the fleet's worst moment falls where such a stall would have had to be. That is a match and no proof: the fleet's cause was never recorded.
By the contract those charges were in doubt, since the owner stood still for 300 ms during their attempts. Only nobody outside could see it.

**The fleet's cause was probably another.** A later sale among 33 hosts had 802 such holds, the first again from the 30th second, and the new log line named broken streams: [the provider had taken our resets for an attack](too-many-resets.md).

## Options

| | why, or why not |
|---|---|
| Doubt a call only if the whole process stalled, and let a stalled thread's attempts wait out a fresh time-out | Not built. While one thread stands still its sockets can fill, so an approval that was sent in time may still be on its way when the thread has read what was there. That trades a seat that is held late for an approved hold that expires. |
| Let the audit excuse a hold if some approval took 250 ms to be applied, or on the node's own word | Not built. A backlog looks the same as the first, and an audit must not take the word of what it judges. |
| Log the cause | Chosen at first. The owner logs why a call is in doubt, at most once in ten seconds for each destination. In the run above it named the stall. |

The audit was left as it was, so it still failed such a run.

Our wrong guess was that the stall had to be of the first thread, which keeps the books of all attempts.

## The cure

Three [overloaded sales](faults-at-the-full-rate.md#the-table) then had 25, 14 and 3 late holds, and the nodes of the last two logged stalls. So this was no rare case. Reading the code gave three ways to a doubt while the show went on answering:

| | cure |
|---|---|
| The first thread for calls stalled, and took that for the node. | The loop and that thread beat one `Pulse`. A frozen process or machine stops both. |
| Any thread stalled, and each of its attempts that later timed out counted as broken. | A socket with one call always has room for the beginning of its answer, so the next read proves silence. The time-out now starts after the write. |
| An attempt timed out while its thread's probe was 300 ms old. A busy thread does that with no stall at all, and it takes only a few holds each time. | The transport has read the socket by then, and is believed, unless it has not run for the whole time-out. |

We had rejected the first cure above, since sockets can fill. That is true only of HTTP/2, and there the old rule was **too weak**: a stall of the second thread caused doubt only at a time-out, so a timer could fire first. We have no run in which that lost an approval.
Now the calls on such a connection count as being answered from the stall on, before any timer can pass. They stop counting so once a ping's round trip brings no more of their answers. One ping would not do, since a server may put its reply first; a review found that our first version sometimes sent only one. If that takes over 100 ms while a timer is due, they are in doubt.

The audit is unchanged. We stopped each of the owner's two threads for 400 ms, in a sale of 18 s at 8,000 holds a second with 40 abandoned, one run each:

| late holds | before | after |
|---|---|---|
| HTTP/1.1 | 269 | 0 |
| HTTP/2 | not run | 0 |

The three sales' holds were never matched to their doubts one by one, and 23 of the 25 complaints were not kept. So that these were their causes is an inference.
