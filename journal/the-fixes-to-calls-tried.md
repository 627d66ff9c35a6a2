# The fixes to calls and feeds, tried from outside

An independent test of 863603d0, 825e9c23 and the fixes to feeds, on three real nodes. Up to four clusters shared four cores with their load. Each find was also run on c623e1b5.
**Three of the fixes had made something worse, and two older bugs showed.** No write was seen to be lost, but no ledger was audited.

## What broke

| what a user sees | control | c623e1b5 | cause | script |
|---|---|---|---|---|
| One charge in twenty passes a provider's queue. Over 180 of 250 short holds expire, and over 1,000 attempts time out | none passes: none expires | passes | One prompt answer lifted both bounds on a call's wait | `a-few-prompt-answers-hide-a-queue.py` |
| A provider leaves one second's charges unanswered, and again 20 s later. It then gets no charge for 10 s, and 600 of 1,500 holds expire | one such second: none | passes | The first had limited new connections to two | `a-second-hiccup-stops-all-charges.py` |
| An owner dies while the provider's balancer closes every connection. All 1,500 buyers of two-minute holds get 429 until it is back | the owner lives: all pay | passes | That was taken for a frozen owner's connections | `a-takeover-in-an-outage-refuses-all-buyers.py` |
| Nine refunds in ten hang at a provider of 80 connections. Over half of all buyers get 429 | all hang: all pay | fails. At 2d95dd09 nine in ten paid | By reading, only a kind with no answer at all is held to half of the slots | `hanging-refunds-get-buyers-refused.py` |
| Half of a provider's charges queue. Four in ten short holds expire, and hundreds of attempts time out | all queue: none expires | fails, with a third as many time-outs. 2d95dd09 fails too | By reading, the pace and the usual time are means over both halves | `a-half-backed-up-provider-expires-holds.py` |

The first two passed on 5279eace, once each. The fourth breaks P119, and the others P192.

## What held

- 1,000 shows at a provider that queues, and a crowd only a third above its pace: no hold expired.
- 300 shows through an outage of 15 s: all holds of two minutes were paid, and so were all short ones that came after it.
- Two feeds whose folds could not keep up, and then 24. Each watcher's view had the right size and newest price at every version, and reached the last. A quiet feed beside them was silent for 0.4 s, and for 2.7 s.

## Tests that had changed

`CallDebtTest`, `StallsTest`, `MirrorTest` and `WatchersTest` were read beside their old forms, and are as strict. The new `--ignores` of `a-provider-sheds-its-surplus.py` excuses 15 s, and leaves its other cases alone.

`flood.pipe` in `promise-check.py` is stricter about a pipeline's first answer, which has 25 s and not 40. **It is weaker about the rest.** All of a pipeline had to be answered in 40 s. Now up to 500 requests may each take 25 s, so a node that crawls passes.
What is unsent after 40 s is dropped with no word, so a flood can be smaller than was asked for, and a backlog need not fill.

## Not followed up

- As 30 to 300 shows met a provider that sheds its surplus, more holds expired than at c623e1b5 in eight runs of nine, mostly two to five times as many. With 1,000 shows, one run was worse and one better. An object's refusals stop counting after a second with no answer for it.
- A provider that counts its limit in whole seconds cost 564 holds, and 1,430 at c623e1b5.
- Each of 24 feeds that were outrun left its own watchers with no frame for 5.6 to 7.4 s. Clients leave after seven.
- An HTTP/2 connection that is cut off after a slow answer is kept for that much longer. That is by reading.
- Socket messages over slow links, and a page's turns to connect, were only read.
