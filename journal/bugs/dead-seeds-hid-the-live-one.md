# With a stale map, dead seeds kept the Java client from the live one

**Fixed.** While the client gets no map, every other fetch asks all the seeds at once.

**How it showed.** Found by a tester of the clients. With 300 dead addresses in the map and four of five seeds dead, 4 of 15 lone calls ended as `NotRun`.

**Cause.** The seeds' turn, from [an earlier fix](a-stale-map-hid-the-seeds.md), went to one seed drawn at random. It came about four times in a call, and failures were forgotten in between.

**Fix.** `Guide` asks them all, and takes any map of its cluster. Taking the seeds in turn would still have failed with five or more dead.

**Test.** `GuideTest.whileNoMapComesAllSeedsAreAskedAtOnce`, which was seen to fail without the fix.

**Cost.** After a fetch that brought no map, each seed serves one, where only one seed did.

**A tester's attack, at 32e6737.** The tester reran the original script on an overloaded machine, and all 15 lone calls got through four dead seeds and a dead map; the tester also read `Guide` for races between the seeds' answers and found none, but staged no new attack.
