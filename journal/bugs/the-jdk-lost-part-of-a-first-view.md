# The Java client could show a corrupt view, with no fault

**Fixed.** The client sends `Holdfast-Speaks-First: true`, and a node then sends no frame until it has had one. The client sends an empty message once its WebSocket is open.

**How it showed.** All that was known was one line: "The Java client can show a corrupt seat map over plain HTTP, with no fault." We found a cause that fits it, and cannot know that it is the same one.

**Cause.** It is a race in the JDK, read in the source of 25.0.3. The selector thread reads several buffers at once, and `Http1AsyncReceiver` queues them one by one, waking a worker for each.
The worker can parse the 101 in the first, and hand what is queued to the new WebSocket, before the others are queued. Those are never read.
The frame's length is then made up from later messages, and the listener gets a whole message with wrong bytes. A binary feed notices nothing.

**Measured** against a scripted server that wrote the 101 and two messages of 60,000 bytes together. It was [later staged on real nodes](../old-reports-staged-again.md), but not over TLS.

| the selector thread | the server | wrong or missing first messages |
|---|---|---|
| left alone | sends at once | 0 of 3,000 |
| held for 50 ms whenever it wakes a worker | sends at once | 10 of 10 |
| left alone | waits for the client | 0 of 3,000 |
| held | waits for the client | 0 of 10 |

**Options,** of which only the last was built.

- A pause after the 101 would only make it rarer.
- Another WebSocket library, or our own, would also mend watches of older nodes. It costs the client a second network stack, with its own TLS and proxy settings.
- Waiting for the client takes a few lines, since the node treats such a watcher as blocked, and evicts it as any other that stalls. It costs each Java watch a round trip and up to one tick before its first view.
  The client sends a message and not a ping, which a proxy might answer itself. An older node ignores both the header and the message, and still has the race.

**Tests.** `HoldfastTest.aLargeFirstViewArrivesWholeThoughTheThreadThatReadsSocketsIsSlow` got wrong bytes from offset 16,268 without the fix. `WatchersTest.aWatcherThatAsksToSpeakFirstGetsNothingUntilItHas` failed too.
