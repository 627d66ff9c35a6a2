# The TypeScript client choked on its own handshakes

**Fixed.** In Node the client paces its new TLS connections, and the check no longer diverts its calls to the Java client.

**How it showed.** Under `check --tls` a quarter of all calls ended as `OutcomeUnknown`, with Node's one thread always busy. It showed again on a busy
machine, with 400 calls a second to a stand-in server that stalled for 7 s: 422 calls succeeded, and the client never recovered.

**Found by** a reading of what the documents admitted at fbaa771, as one of [the suspicions](suspicions.md).

**Cause.** An attempt that times out loses its connection. All of them then made new ones at once, and the handshakes delayed the thread enough to
time out the next attempts.

**Fix.** An attempt takes a connection that an answered one has left, or waits for its turn to make one. Turns are a timer of 5 ms apart, so a busy
thread gives fewer. The wait counts against the call's patience, and not against the attempt's time-out. In the same trial, run beside the other, all
11,987 calls succeeded. A bound on the calls under way would have let those to one stuck shard hold up all others.

**Test.** In `holdfast.test.js`, a crowd of calls makes its TLS connections one at a time.

**Cost.** A process makes at most 200 connections a second to each node over `https`.

**Review.** By reading, a call that gives up leaves the queue, and a turn that it had been given costs one connection at most. The trial was not repeated.

A second review took the fix out, and saw its test fail. It repeated the trial, with a fifth of the calls given up within three seconds. All the others succeeded.
