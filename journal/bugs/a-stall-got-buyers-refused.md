# A stall of a few hundred milliseconds got buyers refused

**Fixed for stalls of under a second. It came with [admission by answers](../admission-by-answers.md).**

**Found by** timing the full sale in turn with 2d95dd09. One calm run, on a host that withheld some CPU, had 1,143 answers of 429 where the release had none. That run was not traced.

**How it showed.** Eighteen of the first sixty seeds of `StalledSaleTest` refused buyers of a service that had room for all. In one, a node that stood still for 390 ms as a sale of 20,000 a second opened refused 1,084.
Three cold nodes on four busy cores refused 997, 1,939 and 2,553 of the first 7,500 buyers.

**Cause.** For its first few hundred milliseconds, a stall looks just like a small service. The pace is still near nothing at an opening, connections have yet to open, or many shows' calls wait at once and the hot show's share of the turns seems tiny.
A write waited only 150 ms for room, counted from when it came. So those that had sat through the stall were refused at once, as was any object's first call.

**Fix.** Granting cannot be undone, and waiting is cheap. So the signs are as quick as they were, but writes wait through the first second of a shortage, and are refused only after that (`Shortage`). An object that has made no call waits too.

**What failed.**

- To grant an object's first call during that second. A crowd over 3,000 shows then had 7,271 of 7,997 charges late.
- To end a shortage after one second with room. A crowd that comes in waves then began one again and again.
- To drop the wait of 150 ms as well. A crowd that stays is then no longer granted as room comes.

**Cost.** As a real limit is first met, an object's reads wait behind its writes for up to a second. That happens again only after five seconds with room.

**What is left.** An opening at which hardly anything is answered for over a second is refused as at a small service.

**Test.** `StalledSaleTest`.
