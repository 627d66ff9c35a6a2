# Deleting and listing objects

**The problem.** An object may be larger than memory, so it cannot be deleted key by key in one turn. And when it goes, things
of it are still about: cached and unfolded writes, timers, calls, questions, messages in both directions, idempotency keys, and
relays that hold its feed's view.

## Options

- **Delete the range, and teach the overlay about it.** Every read and scan would have to ask whether an unfolded entry has
  wiped its key. That is a branch on the hot path, in the one class where a mistake sells a seat twice.
- **Mark it, and sweep in later turns.** The object is half there in between, and the sweep needs an index of its own.
- **Give each life its own prefix** (chosen, `state/Life`). Deleting writes "life n + 1" and drops the old prefix in the same
  entry. Whatever is cached of the old life is never asked for again, so the overlay needs no change. The first life has the
  layout that objects always had. The price is one more read of the store when an object is loaded, which we have not timed.

Up to 32 keys of a kind are deleted singly, because RocksDB's reads slow down as range deletions pile up, and most objects are
small. The number is a guess.

## What must not be deleted

- **Message counts.** With them gone, a deleted receiver would wait for message 0 for ever, and a deleted sender's next
  messages would be taken for repeats. They stay, so a deleted object is not quite free.
- **Idempotency keys.** A late repeat of "delete" must not delete the successor. They were never under the object's prefix.
- **The outbox.** A charge that was decided must go out. But its *answer* must not reach a successor, whose hold `h1` is
  somebody else's. So the handler's name in a call or a question is signed with the life, and other answers are dropped.
- **The feed's version.** Restarting at 0 looked harmless, since a relay ends a feed whose version goes back. But a successor
  can pass the old version between two probes, and its changes would be applied to the old view. So the next life starts one
  above the last version. That leaves a gap which no change fills, and a relay answers a gap by fetching the view.

A deleted object's rows in the shard's timer index stay until they are due, find no timer, and go.

## Listing

An index of ids would cost every first write another key, and would have to be kept right. The store is already ordered by
type and id, so a shard's `Clerk` leaps through it (one leap for each deleted object was too slow: see [bounded-scans.md](bounded-scans.md)). It reads only the store, which never holds what can be lost. To be fresh it
first waits until all that was durable on arrival is folded, and its answer passes G3 like any read. Listing is a route that an
application declares, since only it knows whether its ids are secret.

## How it is checked

`DeletionTest` tells each case. In every fourth seed of the simulator a guest fills and deletes a locker through the storm.
We broke the code in five ways by hand: answers not signed, one prefix for all lives, no gap in the feed's version, no range
deletion, and no wait for the fold. The simulator caught each within its first eight seeds.
