# An object that leaked in its own fields killed every owner

**Fixed for an object's own fields, and narrowed for static ones.** When the heap has all but run out, the node drops every instance and goes on.

**How it showed.** A timer added a megabyte to a list in each of its quick turns, and killed owner after owner. No turn was slow, so quarantine saw nothing.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**The fix.** `HeapReserve` holds a sixteenth of the heap, and at most 64 MiB, through a soft reference. The collector must clear that before it may declare the heap exhausted.
Once it has, each busy object drops its instance as its turn ends, and the idle ones are evicted. The API has always allowed both, so nobody need be blamed.

**What else we weighed.** A mark on the heap's use is passed by garbage alone, and a forced collection to tell the two apart would be paid for by correct, busy nodes.
Holding the instances themselves softly fails because the heap usually runs out in the leaking object's own turn.

**What is left.** A static field cannot be dropped. Nothing in one JVM says which object added to it, short of a guess from allocation, which would point at the hottest object.

**The tests.** `FullHeapIT`, for one object and for many idle ones, and `HeapShortageTest`. `turnsThatMakeFarMoreGarbageThanTheHeapHoldsAreLeftAlone` shows that garbage does not trip it.

**The cost.** The collector has that much less room in ordinary work, and an idle node uses that much more memory. A leaking node pauses for a full collection each time that its heap fills. We measured neither.

**Review.** Garbage can trip the reserve after all. In a program with ZGC, a heap of 256 MB and two threads that did nothing but allocate, it was spent once in eight seconds with 110 MB live, and never with 40 MB.
Such a node builds its objects afresh and warns of a leak, and loses nothing. `UncontainedTest.anObjectThatLeaksIntoAStaticFieldCostsOnlyAFewOwners` is expected to fail. It imitates the heap with a counter.
With shortages never reported, both of `FullHeapIT`'s tests of a leak failed, each on a fresh cluster: a node ran out of heap and died.

**Why the rest stays open.** A handler may rely on whatever a static field holds, so clearing one could give wrong answers. Only the end of the process frees it safely, and the object then leaks at its next owner.
To stop the object instead, a node must know whose turns added what is *kept*, and the JVM tells only what a thread has *allocated*. A leaking object and one that makes as much garbage look the same, so a guess would stop correct objects. This was reasoned, and not tried.
[An attempt at the neighbouring bug](086-an-innocent-object-was-quarantined.md) did show that even what a turn's thread has allocated can leave out all that the turn keeps.

## Reloading frees static fields

Nobody need be blamed for those either. When about three quarters of a heap that was half empty survive collections, the node reloads the application (`LeakWatch`).
That alone would not do, because the node kept its first load for its routes. It now keeps the routes without their code (`Router.withoutCode`), so the first load is freed like any other.

- **Test.** `FullHeapIT.norDoesOneThatKeepsItInAStaticField` leaks twice the heap.
- **Cost.** A full collection, at most every two seconds, while the old generation is that full. A correct application that fills the heap so far is reloaded once, and needs room for a second `define`.
- **Left.** A leak into the JDK's static fields, and a load that the application's own threads keep. `UncontainedTest` still imitates those.

**A fast leak** took the last quarter of the heap before the reload had ended. Turns now wait, for up to five seconds, from a shortage or the start of that reload until a collection after it (`LeakWatchTest`).
One client leaked a megabyte with each request, as fast as it could, on nodes of 256 MB. The owner died after 379 MB before, and took 1,000 MB in each of three runs afterwards.
Two narrower waits failed, both at the second filling: one only until the reload, and one only after a shortage. The heap refilled before it was seen empty, and so got no further reload.
The cost is a pause of all turns, of a second or more, in a correct application that fills its heap that far.
