# Takeover: a claimant takes only its own log

## The problem

Rule T3 says to take the best log among the voters. The claimant may not be the one that has it.

## Options

- **Fetch the missing entries from the best voter.** This needs a second way of moving entries, in
  the other direction, and a snapshot too when the claimant is far behind. It would run only in rare
  takeovers, which is where bugs stay hidden.
- **Give up, and invite the best voter to claim.** It costs one more compare-and-set (1 to 2 ms) and
  one more round of fences.

## The choice

The second. It is rare, because followers compare logs before they claim. There is no poll for that:
a follower that has lost the owner just keeps telling the other voters so, with where its log ends.
Whoever finds that those who say so would satisfy T3, and that its own log is the best of them,
claims. A follower alone with a bad link never finds that, so it disturbs nobody. After a kill, both
followers see the connection close, and the claim leaves after one message.

What we give up: if the only voter with the best log can reach its peers but not the coordinator,
and the owner is dead as well, the shard waits until one of those two faults ends.

## Smaller decisions

- **An owner without a majority does not step down.** It stops listing the shard in its heartbeats,
  so others may replace it. Stepping down would turn a short partition during a coordinator outage
  into a long stop, and would throw away the one node that can refill two emptied followers.
- **Time stands still during a pause.** The protocol's clock advances by at most one heartbeat for
  each tick. Otherwise a node that wakes after 15 seconds finds everyone silent.
- **A handover is a takeover.** The owner stops writing, waits until its successor has the whole
  log, and invites it. Requests in hand are repeated under their keys, as after a crash.

## A bug: handing over to nobody

The history check found this once in 671 faults. With every coordinator member dead, the balancer went on proposing
handovers, and owners stepped down for successors that could not claim. Some 19 of 80 shards were shut for 70 s, though
owners are meant to go on serving. The simulator had both faults, but asks for service only after all faults have ended.

Serving again in the same epoch was rejected: G4 is final, and the runtime numbers its calls by epoch. Now an owner reads
its record fresh, and stops serving only if that answer came promptly. A coordinator that dies in the next few milliseconds
still leaves that shard shut until it returns, as if its owner had crashed. To close that too, the owner would have to write
the successor's claim itself, and the successor would have to fetch the entries that it then lacks.
