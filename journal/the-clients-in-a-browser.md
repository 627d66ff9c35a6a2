# The clients in a browser

An independent test of the clients, watches and reads from a view at 2d95dd09, behind TLS and an authenticator. It used Chromium 156, Firefox 153 ESR, and Java 17 and 25, on four cores of a busy machine.
No confirmed write was lost, and no change ran twice. No node gave a wrong answer. All eight bugs are in the clients, the page, or the settings for proxies.

## What it found

| | it takes |
|---|---|
| [Firefox never gets an answer that needs over two seconds](bugs/firefox-never-gets-a-slow-answer.md) | a slow link |
| [The Java client gives up on a healthy cluster](bugs/the-java-client-prefers-addresses-that-never-worked.md) | `public.pem`, and a dozen nodes |
| [The page calls a seat its buyer's that is sold to another](bugs/the-page-keeps-a-seat-that-a-restore-lost.md) | a restore |
| [A watch follows a restored cluster to an older version](bugs/a-watch-that-missed-its-greeting-changes-clusters.md) | a paused node, and later a restore |
| [A page's stuck watch holds up its others](bugs/a-pages-stuck-watch-holds-up-its-others.md) | a shard without a majority, or a paused node behind nginx |
| [A corrected clock fails the next change](bugs/a-corrected-clock-fails-a-clients-next-change.md) | a step of over 50 minutes |
| [A browser takes a redirect for a refusal](bugs/a-browser-takes-a-redirect-for-a-refusal.md) | a read that is redirected |
| [The shipped proxies serve no node that has TLS](bugs/the-shipped-proxies-cannot-reach-tls-nodes.md) | `--tls` |

## What held

[check.py](../faults/outside/browser/check.py) has three pages and three Java clients. One of each goes straight to the nodes, one through nginx and one through HAProxy. The pages speak HTTP/2 to the proxies, and have cookies. Two of the Java clients ran on 17, and all have tokens that expire.
Its faults are kills, stops, pauses, emptied disks, deploys, a lost majority, cuts of a node's port for peers or for clients, and the loss of 15% of clients' packets.

| seed | browser | seconds | faults | changes | reads from a view | views shown to 45 watches | verdict |
|---|---|---|---|---|---|---|---|
| 1 | Chromium | 180 | 15 | 13,705 | 104,800 | 86,159 | passed |
| 2 | Firefox | 240 | 15 | 18,840 | 143,751 | 118,642 | passed |
| 3 | Chromium | 240 | 16 | 16,245 | 122,583 | 101,498 | passed |

Every call was answered, so no `NotRun` or `OutcomeUnknown` was there to judge. No read was stale, unsaved or another caller's. Every watch ended current. Only a page's first views are judged for freshness, since the Java client does not say when it connects.
The judge caught each of five kinds of error in a made-up record.

- [buyers.py](../faults/outside/browser/buyers.py), seed 1: four of Larkfield's pages bought, released and reloaded through 14 faults. They made 909 holds. Each page ended with the show's own orders and counts.
- In a crowd that a view answered, all 2,300 reads with an expired token got 401, and the 4,600 others their own caller.
- A watch whose cookie had expired was closed about 40 s after it began, in both browsers, and not admitted again.
- Chromium and Node got an answer that took three seconds to arrive.

## Runs without a verdict

- The first start of check.py failed, since its Java client did not compile.
- In the first trial behind nginx, a paused node was later found dead, and its log was not kept. The shell that had started the trial ended during the pause, so a hang-up is the guess. It did not recur in a session of its own.
- The first form of the script for Firefox needed a queueing discipline that the kernel lacked. It now has a slow relay.
- Three crowds with strangers never overlapped enough to reach a view. In a fourth, a plain `fetch` failed through nginx with HTTP/2, which was not traced. One trial's output was lost.

## Leads

- The TypeScript watch gives a later message only 7 s, however slow the first was. With views that took 9 s each, it got three where a plain WebSocket got seven, and was mostly disconnected. One run. A view that needs over 120 s should never arrive.
- After its node had been down for 100 s, a watch in Firefox came back 46 s after the node, and one in Chromium after 4. Firefox's own back-off is the guess. One run.
- Over HTTP/1.1 a browser has six connections to a node. Six stuck or deferred calls should hold up a page's others, whose time-outs run meanwhile.
- The Java client allows 1.5 s for a connection and its TLS, and never more. A link with round trips of 800 ms should never work.
- The TypeScript client sends no cookie to another origin, though `--allow-origin` admits them, unless it is given a `fetch` that does.
- Not tried: Safari, a page that is frozen or in the background, a proxy that adds CORS, two-way sockets, listings, partial cuts between nodes, and nodes with wrong clocks.
