# An ordinary rolling upgrade parked messages

**Fixed.** An event that needs another jar waits, and is never parked for that.

**How it showed.** Ten of twelve confirmed tickets had not reached their service 30 s after every node was new.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** An old node could not send a ticket on without its new component. That counted as the handler's failure, so the message was parked, and
later ones queued behind it.

**Fix.** A conflict of schemas, an unknown handler and an unknown type now lead to `Event.awaitAnotherJar`. A request gets a 503 that is not kept. A message
is sent again, a timer is [tried again](a-waiting-timer-did-not-look-late.md) after two seconds, and a call is repeated under its key. `status`, `parked` and the gauge `waiting_objects` show the
object and what its jar lacks. A handler or type that the jar has retired will never come back, so its events are still parked, and can be dropped.

**Tests.** `RollbackTest`'s tests of what waits unparked, and `KeepingValuesTest.aMessageForATypeThatAJarLacksWaitsForOneThatHasIt`.

**Cost.** What waits is tried again every few seconds, and each try constructs its object anew. It counts towards its shard's backlog of messages or calls,
so a waiting object's writes are refused once its shard's calls have half filled theirs, which leaves its neighbours the rest.
A waiting call relies on the service to remember its key for that long. A message for a handler that no jar has waits until that name is retired.

**Review.** Its script passed on real processes. Events for a retired handler are still parked, which keeps them, and shows them to an operator.
`RollbackTest` fails if a conflict counts as the handler's failure. A message also waits, unparked, if it is the constructor that meets the value and catches the refusal.
