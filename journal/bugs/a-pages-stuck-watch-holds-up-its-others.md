# A page's stuck watch keeps its healthy ones from connecting

**Open.** An independent test of the clients in a browser found it at 2d95dd09, on unchanged nodes.

**How it showed.** Two of five nodes were dead, so some objects had no majority. A page in Chromium watched two of those, and five healthy objects, all through a healthy node.
The healthy watches got their first views after 7 to 35 s. Without the stuck ones they took 0.3 s. A single stuck watch cost up to 20 s.

One paused node of three does the same behind the shipped nginx settings, without TLS to the nodes. Seven watches that had lost it were back after up to 21 s, and a new page's 20 watches needed up to 56 s.
Behind HAProxy, or with TLS to the nodes, whose handshake nginx gives a second, all were served within 8 s.

**Promise.** P94: a watch leaves a node that is silent for about 8 s. P11: while a minority is hurt, the healthy objects answer. It is the browser's twin of [a mended bug of the Java client](stuck-watches-delay-healthy-ones.md).

**Cause.** A browser opens one WebSocket at a time to an address (RFC 6455, section 4.1). A node sends its 101 only once it has the view (`Pusher.adopt`), so a stuck watch holds that turn for the client's whole 7 s.
The 7 s of the watches behind it run meanwhile (`#follow`), so they all time out together, back off, and queue behind a stuck one again.

**A fix to try.** The client could queue its own openings to each address, start a watch's time only at its turn, and put those that have just timed out last, or give them a short turn while others wait.
Or a node could accept at once a watcher that asks for heartbeats, and close it with a reason if there is no view.

**Script.** [a-pages-stuck-watch-holds-up-its-others.py](../../faults/outside/open/slow/a-pages-stuck-watch-holds-up-its-others.py). It failed twice of two, and its control passed. The runs behind proxies were made once, by hand.
