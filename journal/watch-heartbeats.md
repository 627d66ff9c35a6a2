# Heartbeats for watchers in browsers

**Decision.** A watcher that connects with `?heartbeat=true` gets an empty text message after 2.5 seconds with nothing else to send.
The TypeScript client asks for that, and leaves a node from which it has heard nothing for 7 seconds.

**The problem.** A paused or unreachable node closes nothing. The Java client notices because it can ping, but a script in a browser can
neither send pings nor see them. Larkfield's page went on saying "Live" over a map that no longer changed.

**The message.** Watchers that know only the seat map's three binary messages must keep working, so heartbeats are sent only on request.
A query parameter asks for them, since a browser cannot set headers and a subprotocol would not pass through the client's `openSocket`
option. An empty text message cannot be mistaken for a feed's: JSON is never empty, and other feeds are binary. The server sends each
beat without being asked for it, which costs half the packets of a question and an answer, and nothing while a feed is busy.

**Two traps in the client.** `WebSocket.close` waits for the other end to confirm, which a silent node never does, so the client moves on
without waiting. And a script sees nothing of a message until all of it has arrived, so a large view on a slow link looks like silence.
The time allowed for a connection's first message therefore doubles each time that it runs out, up to two minutes.

The Java client did leave a silent node, but only after two waits of 5 seconds. They are now 4 seconds each.
