# Forwarding, and requests that run at most once

**Problem.** Any node takes any request and must carry it through a takeover. Frames may be lost,
late or repeated, and an owner that says nothing may be dead, paused or merely slow.

**Resending on a timer was rejected.** A short timer doubles the load on an owner that is already
slow; a long one is the stall that buyers feel. So a request is sent again only on evidence: a newer
epoch, a closed link, a "not owner" or "outcome unknown", or a gap in the numbers of the frames.
Silence causes only inquiries, a few bytes to the shard's voters. An inquiry also reveals a lost last
frame, since it carries the next number. While in doubt a forwarder sends no requests at all, and
then sends each of them once, to whoever says that it serves the shard.

**Keys do not cover refusals.** (That is now true only of keys that a node makes up: see
[every answer under a key is kept](kept-refusals.md).) A first attempt that changed nothing leaves no record, which keeps
"seat taken" cheap. We found three ways in which a buyer told "taken" could then be charged:

1. The first attempt is still on its way when a repeat is refused. A repeat's answer is therefore
   always kept, even a 500.
2. The network repeats a frame, and the copy runs when the seat is free. Receivers drop any frame
   that is not newer than the last. A restarted receiver has forgotten the numbers, so each request
   also names the epoch it is meant for, and an epoch belongs to one run of one node.
3. The forwarder has sent a repeat, and then the first attempt's refusal arrives after all. Passing
   it on would be a lie if the repeat succeeds. Only the latest attempt's answer counts.

Each has a test in `ForwarderTest` or `RequestKeysTest`.

**Forgetting keys.** At 20,000 a second an hour is 72 million keys. Deleting them one by one would
double the writes, and a time stamp in each would trust the wall clock. Keys go into generations of
65 minutes, by the owners' monotonic clocks, and a generation goes in one range deletion. A lookup
reads two generations, and a key may stay twice as long as it must. Shorter generations would save
disk and cost more reads on every request. A generation's age is saved every few minutes, or a shard
that changed hands hourly would never forget anything.

**Messages use the same forwarder**, so they follow takeovers with no code of their own.
