# A show whose turns all waited for the log refused nobody

**Fixed.** The waits for the log that an object has already made now count in the forecast of its queue. Only the one that it is in does not.

**How it showed.** Found by the simulator, with seed 27157169 at 124aef8. A show answered nearly every request with 503 for five seconds, through its owner too. The link that had been cut had nothing to do with it.

**The cause.** After several brief tenures, up to 256 of an object's turns wait until their accusations are durable (`CrashLoop`), so each takes a round trip. An object that was in such a wait forecast no queue at all,
[so that paused followers would not look like an overload](../quarantine-needs-a-cause-of-death.md#a-wait-for-the-log-looked-like-overload). This one nearly always was in one. It admitted a hundred requests, and ran each long after its deadline.

**The fix.** During such a wait the forecast is made as of its beginning (`Resident.admits`). A majority that is away still adds nothing to it.

**The test.** In `PaceStoriesTest.aShowWhoseEveryTurnWaitsForTheLogStillTurnsACrowdAway`, 571 of 1,000 reads ran out of time without the fix. Its disks were [made steady](tests-that-passed-by-luck.md#a-search-for-tests-that-depend-on-timing) afterwards.

**The cost.** Such an object now answers 429 where it used to answer 503 later.

**A tester's attack on the latest fix.** After four quick kills of an object's owners, 80 writers got only 200s, also across a 1.5 s pause of both followers, and the count was exact. That did not overload it, and the tester did not confirm that its turns were waiting for the log.

**A tester's attack, at fd075b4.** After five quick kills of its owners, 300 keyed writers overloaded an object whose turns take 30 ms, once with both followers paused for 1.5 s. Each run gave 434 200s, about 5,000 429s and no 503; the longest wait was 9.6 s. No request that got 429 had run, and every 200 was in the diary at its place. Nothing broke, but the tester did not confirm that the turns were waiting for the log.

**The story's times were scaled by 0.4** once [careful turns ended after ten seconds](careful-turns-made-expiries-late.md), since it then passed without this fix. A tester found that, and wrote the replacement, which keeps the 1,000 reads and the bound of 100.
It fails without the fix, with 553 requests out of time. A developer who had not written it read it, and found every time scaled alike.

**A tester's attack, at e0f3fb00.** With its fix taken out, the story failed at 50b9371e (574 of 1,000) but passed once careful turns ended after ten seconds. With its times scaled by 0.4 and its bound unchanged, it passed with the fix under four salts and failed without it under two (553 and 535).

**A tester's attack, at aca0e3f2.** The rescaled story was read, not run. Its sync, pace, deadline and burst were all scaled by 0.4, and its 1,000 reads and bound of 100 were kept, so it was judged as strict.
