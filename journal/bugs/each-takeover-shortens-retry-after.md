# Each takeover took up to four seconds off a `Retry-After`

**Found by** an independent check of clients' records against the promises.

**How it showed.** A charge was told to wait for 150 s, while other charges of its object kept failing. After ten takeovers it was repeated 34 s early.

**Cause.** A new owner retries at once, by running its lane's schedule ahead of the clock. That schedule also held the times that services had asked for, and each owner's lead added to the last one's.

**Fix.** The service's time was already stored beside the call, and `CallLane.sendRetries` now goes by it. An entry that comes up early is put back. No stored bytes changed.

**Cost.** That time is by the wall clock, as a timer's is. A clock that is set back lengthens the wait, by an hour at most.

**What is left.** If an owner is lost before it has saved a refusal, its successor cannot know of it, and repeats the call at once.

**Tests.** `RetryAfterTest.takeoversDoNotShortenTheWait` and `aClockThatIsSetBackDelaysNoBackOffAndLengthensTheWaitToAnHourAtMost`.
