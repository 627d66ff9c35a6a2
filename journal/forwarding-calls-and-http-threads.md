# Cheaper forwarding, and HTTP and call threads that wake less often

We made three decisions about the way into a node and out of it.

- An HTTP thread hashes, keys and encodes a request, so that the loop only copies bytes (`Invocation`).
- An HTTP thread that awaits answers reads new requests when those answers come, and not as each request arrives (`Gateway`).
  `Crew` stays, because it still saves half a core. A large host now has up to eight HTTP threads.
- The call threads nap between bursts, like the other loops.

All figures are from the 32-core EPYC while it was also compiling and testing, with a load average of 27 to 60. Trust the CPU for an operation
and the comparisons within a table. The latencies say little, and we could not measure the cluster above 150,000 requests a second at all:
the runs at 200,000 got about 11 cores for cluster and generator together, and collapsed with no thread of a node full.

## Forwarding

Requests already travelled in one frame for each node and burst. On an entry node the loop's time went to fetching a request's address, method,
target, key and body from the cache of the HTTP thread that had made them. Now that thread makes an `Invocation`, which holds the object's hash,
the weight and the encoded request. A repeated attempt is encoded again, since it carries the "repeat" mark. The frames did not change.

We timed two real forwarders back to back, with 32 requests to a frame and with requests and replies made on another thread.
Each range covers four medians, in nanoseconds for a request and its reply, without system calls.

| | entry node's loop | owner's loop | garbage on both |
|---|---|---|---|
| before | 540 to 660 | 260 to 310 | 1,860 bytes |
| after | 210 to 280 | 200 to 300 | 1,170 bytes |

A `Route` now lasts as long as the node, and numbers its own attempts. They lie in a table that the number's low bits index (`Attempts`). We did not use
a ring, because one request that waits out its ten seconds would stretch it over the two million that pass meanwhile.

We left two ideas unbuilt. **Decoding a frame on the object's thread** would move at most 0.3 µs to the thread that has the least to spare, and a malformed frame could
no longer be refused whole. **Encoding an append once for all followers** could save part of 6% of the owner's loop, or 0.2 µs a hold, and would need frames in several pieces
all through `Network`.

## When an HTTP thread reads

At 20,000 holds a second, a quarter of an HTTP thread's time and of a follower's loop was spent going to sleep and waking up. Each request woke the HTTP thread,
which woke the loop, which sent a packet that woke the owner. We switched between the designs below every three seconds within one run of `holds`, and took the medians
of six seconds for each. CPU is in cores, on all three nodes.

| HTTP threads at work | their nap | HTTP | loops | all | p50, ms |
|---|---|---|---|---|---|
| 1 | 31 µs (before) | 0.82 | 0.96 | 3.07 | 2.38 |
| 1 | none, nor for the loop | 0.88 | 1.00 | 3.34 | 1.88 |
| 4 | 31 µs | 1.20 | 1.05 | 3.56 | 1.92 |
| 8 | 31 µs | 1.42 | 1.21 | 3.66 | 1.62 |
| 1 | 31 µs, and 125 for the loop | 0.98 | 1.17 | 3.24 | 1.59 |
| 1 | 250 µs | 0.94 | 1.07 | 3.21 | 2.04 |
| 1 | 250 µs, ended by answers | 0.96 | 1.12 | 3.16 | 1.79 |
| 1 | **500 µs, ended by answers** | 0.71 | 0.85 | **2.56** | 1.81 |

An [earlier nap of 500 µs](beats.md) was removed because answers waited for it too. This one ends when answers come, so the thread falls into the rhythm of the object's batches.
We then added the rule that a thread naps only with four requests under way. Without it, a client that sends its next request as soon as it has an answer
would wait out a nap each time. With that rule, and `rush` at 150,000 a second on three nodes:

| HTTP threads at work | their nap | HTTP | loops | all | p50, ms | a second's p99, ms |
|---|---|---|---|---|---|---|
| as `Crew` chooses | 500 µs, ended by answers | 3.79 | 1.36 | **7.07** | 2.24 | 7.0 |
| as `Crew` chooses | none | 4.24 | 1.58 | 7.85 | 2.08 | 7.7 |
| 4 | 500 µs, ended by answers | 4.24 | 1.49 | 7.97 | 2.23 | 5.4 |
| 8 | 500 µs, ended by answers | 5.01 | 1.50 | 8.70 | 2.71 | 6.8 |

The p99 of that run's first five seconds was 391 ms, and we did not find out why. A request costs an HTTP thread 21 to 25 µs, so 400,000 a second on three nodes
would keep four threads 70 to 85% busy. That estimate is the reason for eight.

## Calls

The profile of the call threads was half TCP, a fifth sleeping and waking, and a quarter Netty and our own code. They now nap for up to a millisecond when work comes often, which also spares
the node's loop most of its system calls to wake them. A pool keeps its calls in a list of which they are the links, and its connections on a stack, with no hashing.

We drove the transport alone, against a provider in another process that answers after 200 ms. The JVM was warm but the pools were empty, and there were three runs of each over HTTP/1.1 and two over h2c.
The lag is the time to the answer, less those 200 ms.

| | CPU for a call, µs | lag's p99 in the first second, ms | lag's p50 later, ms |
|---|---|---|---|
| HTTP/1.1 at 20,000 a second, before | 28 to 33 | 30 to 79 | 1.4 to 1.6 |
| after | 27 to 30 | 6 to 24 | 2.3 |
| h2c at 100,000 a second, after | 9 | 7 to 20 | 2.1 |

Run side by side at 100,000 a second, h2c took 12.8 µs before and 10.6 after. Making an attempt and handing it over costs the loop 0.4 to 0.8 µs at that rate, and 1.1 to 1.6 at 20,000.
In a cold JVM the first second's lag was 0.4 to 0.9 s, before and after, so that second depends on the rehearsal.

We also tried to fill one thread's pool before using the next. Side by side it took 57 µs a call against 59, and it would leave a sale's first thousands of dials to one thread. We dropped it uncommitted.

A server at its limit may accept a connection and close it. A pool dialled again at once: in `HttpCallsTest`, 348 times in half a second with room for one connection.
Now a connection that closes within 100 ms, with nothing heard on it, pauses that pool's dials for 100 ms.

## Wrong guesses

- We expected forwarding to be the owner's problem. It already cost its loop about 1 µs a request, admission included. Most of what a loop pays is for each burst, in the kernel.
- We expected to delete `Crew`.
- We hoped to halve the CPU of a call over HTTP/1.1. On loopback, the sender's `send` also runs the receiver's half of TCP and wakes it, and that alone is about 40% of a call.
  Likewise two thirds of an HTTP thread's time is the kernel's, and Netty's parser is 7%.
