# Leaks, endless loops and System.exit: a detector of leaks, and checkpoints in the application's classes

**Decision.** A node forces a full collection when the application could have filled 22/32 of the heap. If the heap is still that full, it drops
every instance, and if one object goes on filling it, it suspends that object. The application's classes are rewritten as they load, so that an
authenticator or a feed can be made to throw in any loop, and so that `System.exit` and `Runtime.halt` throw. This contains mistakes, and is no sandbox.

## The problem

[Quarantine](quarantine-needs-a-cause-of-death.md) catches a turn that fills the heap by itself. It cannot catch a leak, where every turn is quick, nor a fold
or an authenticator, which run outside any log. A timer that kept 200 kB in a field at each turn killed an owner about every 13 seconds, and `status` named only the nodes.

## What we measured

Three real nodes with 256 MB heaps. Each figure is from one run. We did not measure the cost on a benchmark.

| mistake | result |
|---|---|
| that timer, for 35 s | no death, and the object goes on |
| 2,000 objects that each keep 100 kB at each of 12,000 requests | no death, and every request gets 200 |
| the timer, with a static field | no death, and the object is suspended after about 8 s |
| an authenticator that hoards arrays or small objects, doubles a builder or a list, or inflates 400 MB; four at once | 500, and no death |
| a fold that hoards, watched on all three nodes | no death, and `parked` names the feed |
| 40 blocked turns with 900 kB bodies, then 24 requests of 500 kB to another route | all 24 get 200 |

## Leaks

We weighed these, and built the last:

- **Hold instances softly.** The collector clears soft references when an allocation fails, but that is usually in the leaking object's own turn, when its instance is held strongly.
- **Rebuild an instance after its turns have allocated some amount.** A hot object makes garbage without end, and would be rebuilt every few seconds.
- **Poll the heap's use.** Under ZGC most of it is garbage, and a fast leak outruns a poll.
- **Bound what the application can have kept,** by the heap after the last collection plus what its code has allocated since. A worker reads its thread's meter
  before and after each run of turns. Only code that allocates a thousandth of the heap at a time waits for the collection.

Dropping an instance is always allowed, so it needs no blame. A static field cannot be dropped, and a suspension lasts until an operator ends it, so there
the rule prefers to miss: the object must have allocated about as much as the heap grew, and all others together less than half of that.

## Checkpoints

`ApplicationLoader` puts a call before each backward branch, each new array and each lambda's body. It does nothing unless the thread is a helper, so turns are
not stopped this way: they have quarantine. The old stack maps are kept, since making new ones needs every class that a library mentions.
The JDK's own loops have no checkpoints. We wrapped the two that a token most plausibly reaches, regular expressions and `readAllBytes`.

**Our first version died of a `StringBuilder`.** A buffer that doubles goes from under the limit to over the heap in one step. A limit on any one step would also stop a feed
that decodes a large view, so a task is stopped only when its steps have grown five times and passed a sixteenth of the heap.

A wait that ignores interrupts still keeps its thread. A node that has lost too many to its authenticator now fails its readiness probe.

## Blocked bodies and silent watchers

The bulkhead now shares out the bytes of running requests by the rule that it uses for threads, and an object that has been stuck for ten seconds refuses what waits behind it.
Once a newcomer finds no place among the watchers, all are pinged, and those that do not answer are closed. A stranger who answers pings looks like any other watcher,
so a limit for each address is still the job of whatever stands in front.
