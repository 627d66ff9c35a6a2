# A follower sends the snapshot

**Decision.** An owner that writes a megabyte a second has one of its followers, the *donor*, send a snapshot in its place. The member that is being seeded runs the transfer, so it outlasts a takeover (`DelegatedSnapshot`, `DonorFetcher`, `Donor`).

## The problem

A show of 1.9 million holds was re-seeded at 30,000 holds a second. Reading it took 4.9 core-seconds on the owner, two thirds of a core while it lasted, and two thirds of that was RocksDB's iterator. The follower that could have sent it used a third of the owner's CPU.
And a takeover threw the transfer away, since a sender belonged to an owner, and a receiver to one epoch's follower.

## Options

| option | verdict |
|---|---|
| The owner tells the donor to push. | Not built. A new owner would have to hear from the donor before it hears from the member, or it would begin a second snapshot. |
| A new owner goes on from the last key. | Not built. Its store is at another entry, so the rows would not be one state. |
| Always use a donor. | Not kept. A quiet shard gains nothing, and would wait for the donor to fold. To cover the path we ran 450 seeds so, a third of them with accepted losses, and all passed. |
| **The member pulls, and tells whoever owns the shard how far it is.** | Kept. |

Every owner first asks a member whether it is fetching already, which costs a quiet shard one round trip. Followers already kept the entries that a lagging member needs, so the new owner has them.

## Why it is safe

- A donor's store holds only durable entries. It begins only once its store has an entry of the present epoch, so it holds a prefix of that owner's log, and nothing that was given up as lost.
- Both ends drop the transfer when a loss is accepted. The member takes parts from one run of the donor only, and ends the transfer if it claims the shard itself.
- An epoch has one try. If the donor is down, or sends nothing for nine seconds, the owner sends its own as before. So a late order cannot mix two transfers in the staging area.

The model is unchanged. It has snapshots from the owner, and not one that is installed under a later epoch than it began in, so that case rests on this argument and on the simulator (`DonorStoriesTest`).

## Wrong guess

We thought that the owner need know only how many bytes the member has taken. The stories of a slow spare then failed: its install looked like a hang, the throttle lifted after 3 s, and the spare never made up the ground. The report now says when the last part has come.

## What it gains

The owner reads nothing, and a handover or the owner's death costs no second snapshot. On one machine the work only moves to a neighbour, so **no gain in the waits is claimed**. It has not been timed on separate machines.
