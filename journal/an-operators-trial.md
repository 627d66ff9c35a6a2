# An operator's trial

Can somebody who has never seen Holdfast build on it, run it and mend an incident from the release archive alone? This is a
trial by a model that had only the archive (eb00d1f9) and its documents, and read no sources of the runtime. A model reads and types far faster than a person,
so the times say little about one. The steps overlapped, on one crowded machine, with 512 MB heaps and no rehearsal.

| step | took | outcome |
|---|---|---|
| a project of one's own | 2 minutes | passed |
| an incident | 1 minute | passed, with a guess at the runbook |
| an export | 3 s for 2,700 lines | passed |
| an upgrade under load | 75 s, and 140 s for a second run | passed, but no format changed |

## What was done

**A project.** `install`, `new`, a new component and a new route. `mvn package` passed its test in 8 s. `dev` picked up a second
new route and kept the bid. `cluster` was ready in 10 s, and after `kill -9` of the owner another node gave the bid in 0.23 s.

**An incident.** One of 200 shows had a wrong value, and one buyer waited for ever. `export show`, with `jq` counting equal
settings, found `gig-182`, whose hold time was 86.4 s and not 24 hours: 86,400 given as milliseconds. `calls` showed one charge of
`gig-90` that the provider refused with 400 each time, and `inspect --state` gave its hold, buyer and seat. `calls --retry` changed nothing,
and `calls --end` ended it. The hold then stayed `held`, since its timer was a day away, so it was deleted through the API.

**An export.** The guide's `jq` line gave 999 seats sold in 100 shows. The API agreed for each of the 200.

**An upgrade** from 039f4aab. Twelve clients made about 230 holds a second, each under a key, and went to the next node when one refused
the connection. The three nodes and the coordinator were restarted in turn, one node went back and forward, and `finish-upgrade` ran.

| run | the next restart waited for | confirmed | failed | slowest request |
|---|---|---|---|---|
| first | `status` to exit with 0 | 16,228 | 0 | 0.39 s |
| second | that, and the node to own a show under load | 31,046 | 0 | 0.45 s |

In both, the stored holds were exactly the confirmed ones, each paid hold had one ticket, and no node logged a warning. We had assumed that a restarted node
owns shards again once `status` is content. It does so some 10 s later, so in the first run the node that went back never owned anything. Hence the second.
Both builds store format 6, so `finish-upgrade` had nothing to do, and a change of format was not tried.

## What failed, and was mended in the documents

- The changelog said to stop every node, and running.md to restart them in turn. Both builds call themselves 0.1.0.
- The runbook had nothing on a call that is always refused. The way to end one was only under calls in doubt, which this was not.
- "Its timers fire" read as "at once".
- `finish-upgrade` was said to refuse while a node is old. With equal formats it exits with 0, and a node can still go back.
- Nothing said how to put a new release on a node that `cluster` had started, or why a restarted node owns nothing.
- The guide's export did not mention `--admin`.

## What is left

- `status` exits with 0 and says nothing while a call fails for ever. By its rule, the alert needs half of all attempts to fail.
- `calls` gives the status of a refusal but not its body, so the provider's reason cannot be learnt from Holdfast.
- `finish-upgrade --help` says that afterwards no node can go back, and its output does not say that some nodes are old.
- `./holdfast install --help` installs.
- `new` prints its next steps as `holdfast …`, which is on nobody's path.
- Larkfield cannot correct a show's settings: a second `PUT` gets 409. `gig-182` stayed wrong.
