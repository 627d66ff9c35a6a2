# A change is folded only onto the view that it was made from

**The decision.** Each push carries the whole [stamp](stale-views.md) of the view from which its changes were made. A relay folds it only onto a copy with
that stamp, and only if it runs the owner's code. Any other push tells it that its copy is outdated, and it shows nothing more until it has the owner's view.
That view always replaces the copy. Also, probes pass an overloaded object's queue, so that its watchers keep up.

## The problem

The stamp was compared only in probes, and pushes were folded in between. Tests on real clusters found four consequences.

- After a turn that published nothing, the next change landed on the old view for a second: a total of 2 was shown where the truth was 501.
- After a withdrawal, 17 to 19 later changes still reached the watchers.
- In a rolling upgrade and its rollback, 1,066 of 7,110 first views were ones that neither jar would make. The relay vouched for its copy when it admitted a watcher, and folded more before the watcher read.
- A relay kept its old copy if that encoded like the owner's view. A binary copy can hold more than it shows, so an auction's withdrawn bid later came back as the leader, for good.

## What the rule costs, and how that is bounded

**Nothing for Larkfield in steady state.** The revision counts only turns that write the object's cells or maps without publishing. Kept refusals and the bookkeeping of calls are neither.

**Whole views for the watchers, unless the changes prove right.** Sending 50,000 watchers a megabyte for each step of an upgrade is not possible. So a relay that has fetched a view
tries the changes that it held back on the old copy. If the result encodes like the fetched view, watchers are sent those changes, and otherwise the whole view. Either way they end at what the owner made. (Only changes with the copy's own stamp are still tried: see [bug 8](bugs/008-changes-across-stamps.md). Of a JSON feed, [only one](bugs/another-builds-changes.md) of another build's is.)

**Fetches.** A relay with other code now moves only by fetching. Each relay waited a second for each megabyte, but 300 of them would still ask the owner for 300 MB a second. So the owner
books each fetch and tells the relay how long to wait (`ViewBudget`): all together get 125 MB a second, and a quarter of the object's time. By that arithmetic the watchers of the largest show are up to a second behind during
an upgrade, and 2.4 s on 300 hosts. We did not measure that. We chose a late view over a false one. (The wait is now [at most two seconds](bugs/066-one-slow-view.md).)

**A withdrawal that is published** changes no stamp, and only the view function can tell. Running it after every turn would copy a megabyte for each hold. So while the feed is watched, a turn that
publishes runs it within a budget of a thousandth of the object's time, and raises the revision if the view is gone. That is exact for a cheap view on a calm feed. Otherwise a later turn or a probe finds it, and changes
until then are shown. An author who cannot have that withdraws the view in a turn that publishes nothing. (The budget is gone: see [bug 9](bugs/009-changes-after-a-withdrawal.md).)

## Watchers of an overloaded object

Watchers froze for up to 20 s while their object shed requests. A probe was an ordinary read, so it was turned away with the crowd at its own node, shed at the owner, or queued for longer than the lease of five seconds. Then the owner stopped pushing.

A longer lease would have left joiners and repairs in the queue. So probes are now *urgent*: no crowd turns them away, and they pass the mailbox's queue. Each relay has only one under way for a feed, and urgent
turns take at most half of the object's time while others wait. They are left out of the forecast of the queue, which their short turns would flatter. A probe can still be refused for want of memory or of room in the log, so it renews the lease when it arrives, not only when it is answered.
