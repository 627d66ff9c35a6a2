# Changes are never shown across stamps

**The decision.** Two rules replace several special cases.

1. A relay shows a change only on top of a copy with that change's own [stamp](stale-views.md). `Mirror` enforces this, at the one place where changes
   are applied. If the stamp has changed and anything has been published since, watchers get the whole view.
2. A turn decides once whether its feed may be watched. If so, its changes are pushed and stored, and it looks for a withdrawal within its budget.
   If not, they are neither pushed nor stored, so no relay can ever get them.

## A fold that ends well can still pass through a false state

To spare watchers a whole view, a relay tried the new stamp's changes on its old copy, and showed them if the result matched the owner's view. On a real
cluster a balance went from 10 to 1,000 without a publish, and then "subtract 500" and "set to 0" were published. The fold ended at 0, like the owner's
view, but a listener had held -490 on the way. `StaleCopiesTest` showed the same after an upgrade.

We first meant to filter the changes in `Subscription`, where the old filter was. But a queued view is dropped when a newer one arrives, so the mirror's copy
can be older than the subscription believes. A test of that failed too, and so the mirror now keeps its copy's stamp itself.

**What it costs.** Each watcher of a busy feed gets one whole view whenever the owner's code changes. A rolling upgrade already cost it one when its own node
restarted. A relay that runs other code than the owner's still sends changes, since the stamp stays the same meanwhile. An object that mixes published and
unpublished writes, as one with two feeds may, now sends its watchers whole views as often as its relays fetch them. We measured none of this. Two tests
that required the old saving now require the whole view.

## Changes were stored by turns that had not looked for a withdrawal

A turn skipped the look when the owner knew of no relay, as after a takeover or when a paused relay's lease had lapsed. But it still stored its changes, and
the relay fetched them later: 6 watchers of 6 saw a change that was made while the view was withdrawn. A unit test found a third way, in which a new instance
did not know of a probe that was still behind the gate.

Adding each case to the condition would have left the next one open. With one decision for both, a mistake in the condition costs only a gap in the versions,
which the whole view repairs. We did not choose to look in every turn, since each new instance of an unwatched object would then make its view. Nor did we
raise the revision whenever the look is skipped, since every takeover would then send a megabyte to each watcher.

The budget for looking remains, and with it the exception in [promises.md](../docs/promises.md).

## Found by the same search

- The Java client read feeds and refusals through a JSON tree, which holds decimals as doubles. It now reads them straight from the bytes.
- A build's digest skipped folders that were symbolic links, and `Class-Path` entries with characters such as `[` that a URI must escape.
