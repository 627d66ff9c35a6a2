# A write waited for a turn that it could not get

**How it showed.** Seed 170100040 broke `SERVICE_GOES_ON`, one of two to fail among 7,000 new seeds. A show stood still for a second at a time, from its storm's end until the trial gave up. No answer was wrong.

**Cause.** An object whose last call took the rest of its node's memory for calls must wait its turn for the next, and the shard gives that turn to an object that has a call waiting.
A7 held the object's writes back while it lacked room. So it made no call, and the turn that it was given went unused, though all the memory was free again. Only a second without an answer lifted the rule.
The seed has 7.5 kB for calls. A real node meets this only once its calls have used all their memory.

**Fix.** An object that holds none of that memory holds writes back only while none is free (`Outbox.awaitsRoomForNew`).

**Wrong guesses.** That the timers waited for an answer in transit, or for the review of attempts, both of which can take about a second. A trace of the worker showed only wake-ups. Asking for its reasons in that trace changed the run, and the seed passed.

**Tests.** `CallRoomTest`, both of whose cases fail without the fix.
