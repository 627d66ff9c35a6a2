# A slow link was taken for a broken one

**Fixed** for links of 4 Mbit/s or more, and for slower ones if messages are small.

**How it showed.** In an independent test of the clients, turns that wrote nothing sent 50 messages of 1 MB over a link of 600 kB a second. All but a few never came, and the socket stayed open.

**Cause.** A link that has had no room for a second counts as broken. But room comes back only behind a whole frame, and one took 1.7 s.

**Fix.** A link is not stalled while its frames are within the time that `Flight` allows for their size.

**Cost.** A link that really breaks under messages of 1 MB stops their object for up to 2.5 s, where it was 1.

**Test.** `SocketStoriesTest.aLinkThatNeedsOverASecondForEachMessageIsNotTakenForBroken`.

**Still open, more rarely.** An independent test of the fix lost three of eight such messages in 2 of 13 rounds, and the socket stayed open. A detour is the likely cause. That has no test.
