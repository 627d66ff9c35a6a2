# Names, and what other programs send

**Names.** After 50 ms or any failure, a look-up gave the last address, whatever its age, so a stranger got a call's token.
Waiting for every look-up would throttle calls behind a dead name server, where each takes 5 s. So calls have their own memory (`CurrentAddresses`).
An answer lasts 1 s. It stands in during the next look-up only if that began within 2 s, plus the time that the last one took. A failure forgets it.
It goes past the JDK's cache, whose times JMX's agent fixes before `main`. Links and the coordinator still use that cache.

**Repeated names in JSON.** Jackson's switch would let a second `status` win, and tracking names in the parser would tax every request.
So only a refused body is read again, with its first values and with its last (`RepeatedNames`). It is accepted if both give the same value.
A name that comes three times, or a repeat within a repeat, is still refused.

**Answers.** Equal lengths, `deflate` without its wrapper and a typed answer's declared charset are read. A body that stays encoded fails its attempt.
