# A large stale map hid the seeds

**Fixed.** While the Java client gets no map, every other fetch is from a seed.

**How it showed.** Found by a tester of the clients, by reading. If all of a large cluster's nodes have new addresses, and only the seeds' names still lead to it, the client could fail for minutes.

**Cause.** The map was fetched from a node that was chosen evenly among the seeds and the map's own. With one seed and 300 dead addresses, at up to two seconds each, the seed's turn seldom came.

**Fix.** `Guide` turns to a seed after each fetch from any node that brought no map.

**Test.** `GuideTest.aLargeMapThatIsWhollyStaleIsReplacedFromASeed`.

**Cost.** The seeds serve a few more maps while nodes are down.

**A tester's attack, at fd075b4.** A proxy gave the Java client a map of 300 stale addresses. With one live seed, a lone write succeeded once: within a second where they refused or answered 200, 401 or 404, and in 6.5, 12 and 14 s where they dropped packets, answered 429 or stayed silent. The fix holds for that. Where most seeds are dead too, 6 of 17 first calls used up their 30 s.
