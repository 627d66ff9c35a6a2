# A turn that threw a 400 kept its instance

**Conclusion.** A handler that finds its request malformed loses its instance, as after any other throw.

**How it showed.** A handler cleared a derived field, and `request.query` then threw. The instance stayed, and a room was booked twice.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Undoing a turn discarded the instance only if the turn had written or sent something.

**Fix.** It always does. A route that declares its body's type reads the body before the handler begins, and refuses a malformed one without a throw. So bad holds do not rebuild a hot show.

**Tests.** `TurnTest.aHandlerThatFindsItsRequestMalformedLosesItsInstanceToo`. `aMalformedBodyThatNoHandlerSeesRebuildsNothing` guards the exception.

**Cost.** A malformed query, or a body that the handler reads itself, now costs a run of the constructor. In Larkfield, a listing of holds with a bad `limit` reloads the show's seats. That was not measured.

**Review.** The case holds on real processes, and the test fails without the fix. Reading found no other way out of a handler that undoes a turn and keeps its instance.

**A second review** had a timer, a message and an answer each change a field and throw. The instance was rebuilt each time.
