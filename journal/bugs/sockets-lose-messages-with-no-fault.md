# A full link lost messages, and closed sockets

**Fixed.** What a link has no room for waits (S4).

**How it showed.** In an independent test of clients and sockets, 40 guests each asked for 500 kB at once, and 145 of 200 answers never came. With turns that write, bursts closed the listeners of other nodes. An independent stress test saw the same when 300 editors opened one document.

**Cause.** A link with 2 MiB waiting ended the stream. What was not stored was gone. What was stored was replayed in one burst, which ended the stream again, until the session was 32 MiB behind and was given up.

**Fix.** `OwnerStream` keeps what it cannot send. With 2 MiB waiting, the session's own inputs wait. All that waits is charged to the object's budget for outputs (`WaitingStreams`, `HeldOutputs`), which in the end holds back every sender.
A stream leaves its link with room for as long as it was full, since a full link turns back the other node's requests and heartbeats.

**Cost.** A burst is taken up again only at each tick of 10 ms, and an object whose budget is full answers 429.

**What stays.** A link that takes nothing for a second, while the object's budget is full, counts as broken: its stream ends, and only stored deliveries are replayed. Otherwise one paused node would stop the object for all others.

**Not chosen.** Acknowledging frames would give each stream a window of its own, but changes what nodes send.

**Tests.** `SocketStoriesTest.whatAFullLinkHasNoRoomForComesLaterAndInOrder` and `aLinkThatTakesNothingStopsNoOtherNodesSockets`.
