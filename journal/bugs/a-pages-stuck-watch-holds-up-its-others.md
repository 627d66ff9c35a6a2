# A page's stuck watch keeps its healthy ones from connecting

**Fixed.** An independent test of the clients in a browser found it at 2d95dd09, on unchanged nodes.

**How it showed.** Two of five nodes were dead, so some objects had no majority. A page in Chromium watched two of those, and five healthy objects, all through a healthy node.
The healthy watches got their first views after 7 to 35 s. Without the stuck ones they took 0.3 s. A single stuck watch cost up to 20 s.

One paused node of three does the same behind the shipped nginx settings, without TLS to the nodes. Seven watches that had lost it were back after up to 21 s, and a new page's 20 watches needed up to 56 s.
Behind HAProxy, or with TLS to the nodes, whose handshake nginx gives a second, all were served within 8 s.

**Promise.** P94: a watch leaves a node that is silent for about 8 s. P11: while a minority is hurt, the healthy objects answer. It is the browser's twin of [a mended bug of the Java client](stuck-watches-delay-healthy-ones.md).

**Cause.** A browser opens one WebSocket at a time to an address (RFC 6455, section 4.1). A node sends its 101 only once it has the view (`Pusher.adopt`), so a stuck watch holds that turn for the client's whole 7 s.
The 7 s of the watches behind it run meanwhile (`#follow`), so they all time out together, back off, and queue behind a stuck one again.

**Fix.** In a browser the client has its own line for each host (`Openings`). A watch's 7 s begin at its turn. One that others wait for is cut short after a second, and those that were cut least go first.
A watch that has itself been cut allows twice as long each time, so all get through a link that needs over a second for each.

**Not chosen.** A node could accept a watcher at once, and close it if there is no view. That changes what a 101 means, and is no help where a proxy holds the handshake for a paused node.

**Cost.** Healthy watches still wait a second for each stuck one that is before them and has not yet been cut. On such a slow link, or during a takeover, a page with several watches has some cut, and hears of that by `onDisconnect`. A page must take the new client.

**Tests.** In `holdfast.test.js`, "a page's stuck watches keep none of its others from connecting", which failed without the fix, and the one after it for slow links.
[The script](../../faults/outside/mended/a-pages-stuck-watch-holds-up-its-others.py) failed twice of two in Chromium, and now gives the healthy watches their views after 2.3 s. The runs behind proxies, which were made by hand, were not repeated.
