# One loop for the protocol, and turns beside it

## The problem

A hold passes through HTTP, a turn, the log, two links, three disks and the gate. Each hand-off
between threads is a wake-up on the buyer's clock. The same code must also run in a simulator from
one seed, and a handler that blocks or loops must not stop the heartbeats.

## Options

None of these was measured at the time; this is reasoning.

- **A loop for each core, with shards dealt among them.** It scales furthest. But the main job is
  one object, which would use one loop anyway; the fleet's hosts have two cores; and the shared
  write-ahead log, the shared links and the heartbeats would all need locks or queues.
- **Everything on one loop, turns included.** The fewest hand-offs, but one bad handler takes the
  node down.
- **One loop for replication, gates and links, and turns on workers.** Two hand-offs for a turn,
  none for an append or an acknowledgment.

## The choice

The third. The loop's work for a hold is small (queue it, append its bytes, release its reply), and
it batches by itself: the busier it is, the more each flush carries. `replication` has no lock and
no thread, so the simulator calls the same methods that the loop does.

Turns on the loop were [built and measured later](three-other-designs.md).

The price is a ceiling: one core's worth of shipping for each node.
