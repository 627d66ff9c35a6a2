# Takeover and handover

## The problem

Rule T3 says to take the best log among the voters. The claimant may not be the one that has it.

## Options

- **Fetch the missing entries from the best voter.** This needs a second way of moving entries, in
  the other direction, and a snapshot too when the claimant is far behind. It would run only in rare
  takeovers, which is where bugs stay hidden.
- **Give up, and invite the best voter to claim.** It costs one more compare-and-set (1 to 2 ms) and
  one more round of fences.

## The choice

At first, the second alone (the last sections say why a claimant now fetches too). It is rare, because followers compare logs before they claim. There is no poll for that:
a follower that has lost the owner just keeps telling the other voters so, with where its log ends.
Whoever finds that those who say so would satisfy T3, and that its own log is the best of them,
claims. A follower alone with a bad link never finds that, so it disturbs nobody. After a kill, both
followers see the connection close, and the claim leaves after one message.

What we gave up at first: if the only voter with the best log could reach its peers but not the coordinator,
and the owner was dead as well, the shard waited until one of those two faults ended.
[Another voter now claims, and fetches](bugs/056-best-log-cannot-reach-coordinator.md).

## Smaller decisions

- **An owner without a majority does not step down.** It stops listing the shard in its heartbeats,
  so others may replace it. Stepping down would turn a short partition during a coordinator outage
  into a long stop, and would throw away the one node that can refill two emptied followers.
- **Time stands still during a pause.** The protocol's clock advances by at most one heartbeat for
  each tick. Otherwise a node that wakes after 15 seconds finds everyone silent.
- **A handover is a takeover.** The owner only chooses the moment and the claimant.

## A bug: handing over to nobody

The history check found this once in 671 faults. With every coordinator member dead, the balancer went on proposing
handovers, and owners stepped down for successors that could not claim. Some 19 of 80 shards were shut for 70 s, though
owners are meant to go on serving. The simulator had both faults, but asks for service only after all faults have ended.

Serving again in the same epoch was rejected: G4 is final, and the runtime numbers its calls by epoch. Our first fix had the
owner read its record fresh before it stopped. That left a window of a few milliseconds, and one later run probably fell into it.

## A handover that is never final

The mistake was that the owner did something final, and then needed the coordinator. There were two such places.

**Before the claim.** The owner now only pauses (`Handover`). It turns new requests back to their forwarders, answers those that
it has (for at most 20 ms), and invites its successor. Only the newer record fences it. If none comes in 50 ms it goes on, and rests
before it tries the next voter. The fresh read stays, so that an outage causes no pauses at all. Timers and the answers to calls
still run during the pause. Calls that are under way are sent again by the successor, since a provider may take longer than
any pause that we could afford.

**After the claim.** A claim may now land late, when the owner has written more. T3 would have the successor invite the owner
back, which is a second write to a coordinator that may be gone. We weighed three ways out:

- *Reserve the next epoch in the record, and start it later.* The record would no longer be the promise, which D1 rests on.
- *Let the claimant pass its epoch to the better voter.* An epoch would no longer belong to the run that the record names.
- *Fetch*, which we had rejected above. But a successor's log is a prefix of the owner's, so it needs no truncation and no
  snapshot: one question and one answer. And it is no longer rare, so the simulator runs it often.

We fetch, and only what follows the claimant's own end. The model has that step, and breaks without that condition. Logs that have parted
still cost a second claim; a handover cannot cause those. A fenced owner also sends the new record to the claimant, whom the
coordinator may not have lived to tell. From the claim on, then, nothing needs the coordinator.

`HandoverStoriesTest` stops the coordinator at each step. Half of all seeds now end with its death amid handovers, and demand
answers while it is down (`Trials`).

With the pause made endless and detours switched off, 20 of the first 36 seeds fail their trials: 7 this one, and 13 the other.

**It is not yet quick enough.** We stopped the owner of a show that took 20,000 holds a second, twice, on a shared machine. The stalls
were 204 and 387 ms, where we want well under 100. In the second, the protocol took 11 ms from the pause to serving. Reading the shard's
head then took 182 ms, and the show's first 300 turns 209 ms. Both scan the store. We suspect its table of recent writes, which every
scan looks through whole, but have not profiled it. A takeover after a failure reads the same things.
Scans no longer look through that table whole ([sorted runs](sieving-the-folds.md), c23767c). In a later restart on separate machines,
the slowest buyer of the hot show waited 150 ms for its handover (ebe38e1).

## A claimant that is far behind

One seed in 100,000 found what was left (`./holdfast simulate --trace --seed 46705`, at dfda18e). The successor's claim was written, and the
coordinator went away before the successor acted on it. The old owner resumed, as it should. In the next half second the successor fell so far
behind that the entries it lacked were dropped from memory, which that seed keeps very small, and it was being sent a snapshot. Then it learned
that it held the epoch, and fenced everybody. It could not fetch its tail, so it gave up and invited a better log, whose claim needed the coordinator.

Nothing was lost, but the shard was shut until the coordinator returned. Retaining more entries would only have made it rarer. Passing the epoch
to the better voter would need no copy, but we had rejected that above, and forwarders go by the record too. So we built what we had avoided at the
start: **a claimant fetches a snapshot from a voter** (`Borrower`, `Lender`). It turned out small, because a store holds only what is durable,
so a voter's snapshot is as good as an owner's, and the same sender and receiver carry it.

- **It still invites the better voter, and the two race.** A second claim takes milliseconds, and a copy takes as long as the shard is large.
  So the copy decides only when the coordinator is away. The newer record fences the claimant as it would anybody.
- **A claim is given up after four silences without progress**, no longer four in all. Otherwise no large copy would ever end.
- **The snapshot must end beyond the claimant's log.** The model has that step, and breaks without that condition.
- **A follower takes parts only from the record's owner.** Transfers are numbered by their sender, and a claimant that has given up
  could have mixed the late parts of two lenders. We found that by reading, not in a run.
- **A successor must have acknowledged the owner's barrier.** We had said that a handover cannot cause parted logs, but "in sync" also fitted a
  follower that had yet to cut off an earlier owner's tail. That too was found by reading.

What is left needs the coordinator by design: a claimant whose log has parted from the best one, which takes a failed owner.
`HandoverStoriesTest` tells the seed's story, and the same with a slow copy, a lender that dies, and a coordinator that stays.

**A copy that never ended**, found by reading. If no part of that snapshot arrived for 2 s, the claimant started again from the first key, and after a
longer gap it gave up the claim. So with the coordinator down, a large shard on a bad link could stay shut until the coordinator was back. Three things changed (b69aca1).

- **The claimant waits out a gap for as long again as its claim has lasted.** A copy that has cost much resumes, and each one that is given up makes the next
  more patient, so one gets through if the gaps have any bound. The price is that a lender's death is waited out for as long.
- **The lender waits for ever**, since the shard takes no writes meanwhile. We first gave it the claimant's rule with a second to spare. The story failed: its last receipt was
  older than the claimant's last part, so it gave up first.
- **A claim that has begun to copy does not lapse.** If it is stuck it invites all the voters instead, so it is in nobody's way once the coordinator is back.

**That price was too high**, as a review showed. A lender killed five minutes into a copy was awaited for five more, though another voter was up. A claim that had only sat out a
partition was as patient. The rules are now these.

- **A lender that is down is given up after 2 s, if another voter that is up would satisfy T3.** If none would, the claimant waits, since starting again gains nothing.
- **A lender that is up is given as long again as has gone into copying**, not as the claim has lasted. It may be one that cannot hear the claimant, so there must be some limit.
- **The claimant keeps asking, and the lender sends nothing unasked.** So a lender that has dropped its transfer begins another at once, and one that was given up falls silent.
  Before, it repeated four parts a second until the shard had an owner.
- **A claimant weighs its answers again with each fence.** One that never lapses had not noticed `declare-lost`.

The price now is that a long copy is thrown away if its lender alone is out of reach for a few seconds. We did not resume across lenders, whose stores stand at different points.
A second review found that two lenders failing in turn could do that for ever. So the 2 s now count from when the lender was last up, and grow by 2 s for each copy given up.

## Where the time goes after a failure

**After `kill -9`, mostly in the kernel.** Linux frees a process's memory before it closes its sockets, and the closed socket is
our signal. We timed it with a JVM that did nothing but hold a touched heap and one connection, three times each, on a busy machine:

| heap | from the kill to the closed socket, ms |
|---|---|
| ZGC, 64 MB | 8 to 10 |
| ZGC, 1 GB | 64 to 72 |
| ZGC, 3 GB | 143 to 156 |
| G1, 3 GB | 232 to 237 |
| G1, 3 GB in huge pages | 15 to 16 |

That would explain much of the 239 to 464 ms seen on separate machines, though we did not measure it there. ZGC's heap is shared
memory, which gets huge pages only if the host allows it (`shmem_enabled`). Ours does not, so that cure is untried. We did
not shorten the silence instead: a node that is merely slow for 100 ms would lose its shards.

**Then behind the watchers' sockets.** Linux releases a dead process's sockets one at a time, from the highest descriptor down, and links are
opened first. In a small program with 10,000 connections, the first one opened closed 122 ms after the kill. One with a second descriptor above all
the rest closed after 2.5. So live links and listeners now have such a descriptor (`Tripwire`). That order is how the kernel behaves, not something that
it promises. If it changes, we lose only the time.

**Then in our own benchmark.** That fix alone made no run better: the stall went from 202 to 257 ms, one run each. A profile of the whole machine, cut into
slices of 20 ms, showed why. The benchmark's JVMs met their first closed connections and recompiled, on 8 to 15 cores for half a second, and the new owner
waited for a core. With two compilers each for the watchers and the provider, the stall is 83 to 105 ms, and 220 with the tripwire switched off.
The compilers and the reconnecting watchers still fill most of the machine.

**What is left**, from one profiled run, which is slower than the rest: 77 ms until the kernel has freed the memory, about 15 for the doubt, the claim, the
fence and the barrier, and about 85 in the show's first turn, which scans its 15,625 pages of seats. No one part of that scan stood out, and we left it.
Another process could keep the dead one's address space alive, so that its sockets close at once. We did not try that [until later](failing-at-peak.md#the-kernel): an orphan that holds
gigabytes is a high price, and a machine that fails closes no sockets anyway. So a follower's death still shows in the p99, through the buyers who were sent to it.

**Forwarders waited for ticks.** One that lost its owner inquired at the next tick, and again every 10 ms or more. Now it does so at
once, and a node that had to say "not me" tells the askers as soon as it serves.

**1,630 ms after a cut** fits 600 ms of silence, 400 on a session with the member that was cut off, and 400 more because the
spare session picked that same member. That is a reading of the code, not of a log. The first wait is now 250 ms, and two members
are then asked at once. Two later cuts of an owner that shared its machine with a follower of the coordinator
stalled for 780 and 878 ms ([on separate machines](separate-machines.md)).

## Commits

2bb92c1 has the first design, in which a claimant never fetches and a handover is final. 6a7b4e6 is the first fix, and
9ba361a the pause and the fetch. abee65d lets a claimant fetch a snapshot, and e04f608 is the tripwire.
