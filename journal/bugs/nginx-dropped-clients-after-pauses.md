# With the shipped settings, nginx dropped clients after nodes had paused

**Fixed.** A worker keeps 64 idle connections again, which fit beside nginx's default limits.

**Found by** an independent test of the clients, with 300 of them, Debian's 768 connections for a worker, and each node paused for 3 s in turn. Half of all requests then failed while every node was well.

**The cause** was [our own change](../waiting-for-credits.md#a-crowd-that-would-leave-through-nginx) to `keepalive 4096`. While a node is paused, every client's request comes to wait there.
Those connections then stay idle for a minute, count against `worker_connections`, and are never given up to make room.

**What failed.** We first kept 4,096, and closed idle ones after 500 ms. That passed the test that found the bug, but not ours, whose 200 clients do not wait between requests:
within 300 ms they had left so many connections idle at the two sound nodes that 512 were not enough. Only a bound holds at every moment.
The file goes into the `http` block, so it cannot set `worker_connections`.

**The test.** "nginx keeps room for its clients after each node in turn has paused", in `examples/npm-clients/proxies.test.js`.

**The cost.** Whoever raises `worker_connections` for a crowd of thousands must raise `keepalive` too, and the file says how far. With 64, such a crowd opened a connection for each request, and other shows waited 8 s.
