# Too many resets

**Decision.** An HTTP/2 connection takes no new calls once 32 of its attempts have timed out.

## The problem

A sale among 33 hosts had 802 holds that were still held about two seconds after their time, with no cause that the audit could see. The owner's log had one, five times in 135 s: a stream had closed before a whole response came.

Each attempt that times out resets its stream, and the sale has 40 of those a second. The provider has Netty's usual defence against floods of resets, and hangs up after 200 in half a minute.
That breaks up to 2,048 healthy calls. They are then in doubt, so their timers rightly wait. Sales on one machine speak HTTP/1.1 by default, and did not show it.
A test with 300 time-outs against a Netty server broke calls in the same way. The provider logged nothing, so for the fleet this is an inference.

## Options

| | |
|---|---|
| Turn the defence off in the benchmark's provider | No. Real services have it too. |
| Give an attempt up without a reset | No. The service would go on to answer a call that nobody listens for, and believe that it had been heard. |
| **Retire the connection early** | It costs a new connection for each 32 time-outs. No later sale had such holds, though in the two longest a takeover excused some late ones. |

The calls under way on a retired connection may still time out. If over 168 of them do, as when a service falls silent, it can still hang up on the rest.

We first took 91 such holds for [the stall of one thread](one-thread-that-stalls.md), which gives the same picture.
