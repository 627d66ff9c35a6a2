# A slow link was taken for a broken one

**Fixed.**

**How it showed.** In an independent test of the clients, turns that wrote nothing sent 50 messages of 1 MB over a link of 600 kB a second. All but a few never came, and the socket stayed open.

**Cause.** A link that has had no room for a second counts as broken. But room comes back only behind a whole frame, and one took 1.7 s.

**Fix.** A link is not stalled while its frames are within the time that `Flight` allows for their size.

**Cost.** A link that really breaks under messages of 1 MB stops their object for up to 2.5 s, where it was 1.

**Test.** `SocketStoriesTest.aLinkThatNeedsOverASecondForEachMessageIsNotTakenForBroken`.

## A detour overtook them

An independent test of that fix still lost three of eight such messages in 2 of 13 rounds, and the socket stayed open. In the simulator, one link of 400 kB a second lost seven of eight, and a slower one all.

**Cause.** A frame outlasted the time that its size allows, so the owner took a detour. What it sent next came first. The entry node saw a gap, asked for a new stream, and ignored the old one's frames when they came. Only saved messages can be sent again.

**Fix.** A node keeps its streams' frames until a ping shows that they have come (`NodeFlight`). When the way changes, they are sent again by the new one, before anything else. A stream already ignored repeats, so no frame is new.

We did not have the entry node hold early frames. The owner goes on at the detour's pace, so they would pile up there without bound.

**Cost.** Each change of way sends up to 1 MiB and one frame twice. A node keeps at most 16 MiB of such frames, and one that finds no room can be lost as before.

**Test.** `SocketStoriesTest.unsavedMessagesThatADetourOvertakesAreNotDropped`.

**On real nodes,** [a script](../../faults/outside/mended/slow-links-drop-unsaved-messages.py) sent eight such messages in each round, on a machine that was overloaded.

| build | rounds | lost some under one owner | the owner changed | of those, lost some |
|---|---|---|---|---|
| 2d95dd09 | 25 | 3 | 0 | |
| with the fix | 27 | 0 | 5 | 2 |

One more round at 2d95dd09 never ended, and was not examined. So the promise holds, but owners are now replaced under this load, and a takeover may lose unsaved messages. The likely cause is that the repeats fill the owner's second link, so that both followers hear its heartbeats late. That was [traced and fixed later](large-messages-changed-ways-without-end.md).
