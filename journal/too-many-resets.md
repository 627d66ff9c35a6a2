# Too many resets

**Decision.** An HTTP/2 connection takes no new calls once 32 of its attempts have timed out, and resets 100 streams at most.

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

## Retiring was not enough

The calls under way on a retired connection still timed out, and over 168 of them still made the service hang up. We took that to need a service that falls silent. But a new owner sends all its inherited calls at once, so the abandoned ones time out together.
A sale among 33 hosts had 90 late holds, and its successor logged a closed stream 10.1 s after its claim, which is one time-out.

| | |
|---|---|
| Use only 100 streams of a connection | Not built then. The sale would need 45 connections, and a burst would be many small writes. |
| Once the resets are spent, go on listening | Chosen. An overdue attempt stays open until the connection's last call ends, and closing it ends them all. The time-out can then be up to twice as long. No answer goes unheard meanwhile. |

This had 595 late holds before the change, and none after it, in one run each:

    ./holdfast bench sale --nodes 3 --rate 4000 --duration 20s --watchers 0 --other-shows 100 \
      --other-rate 100 --abandoned 0.06 --provider-protocol h2c --at 4s:kill-owner:3s

## A limit of 100 streams was tried, and undone

An independent review of the promises counted the doubled time-out as a bug. With only 100 streams on a connection (4c016c5f), every attempt did end at its time-out.
The case of approvals behind a full socket could then no longer be staged: 3,230 and 4,015 of its 5,000 charges had arrived after 3 s. We blamed slow dials, and undid the limit.

That was probably wrong, since [the case had a flaw](bugs/a-case-took-repeats-for-charges.md). With the limit put back and the sale on 16 connections, all 5,000 charges came within 21 ms in two rounds, on 50 connections. A third round was spoiled when the case hung up on repeats.
The limit still stays out. By reading, a service that allows few connections would get only 100 calls on each, and we could not try it at the full rate. `MisbehavingServiceTest.allOfAConnectionsCallsEndAtTheirTimeOut` is expected to fail.

An attempt also outlasts its time-out on a connection that answers no ping, until that connection's last call is overdue: [its request may yet arrive](bugs/expired-calls-are-sent-by-closed-sockets.md).

We first took 91 such holds for [the stall of one thread](one-thread-that-stalls.md), which gives the same picture.

## The case after the undoing

It still could not be staged, and once reported that 11 of 20 approved holds had expired. [The case was wrong](bugs/a-case-took-repeats-for-charges.md).
