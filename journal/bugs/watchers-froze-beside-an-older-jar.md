# Watchers froze beside an owner that could not read their view

**Fixed.** A relay sends its watchers away when the owner answers that the object needs another jar.

**How it showed.** A review of [007](007-frozen-watchers.md) found it. After a rollback, a view may be made of a value that the owner's jar does not know all of, so each probe gets 503.
Turns that do not read that value go on changing the object. The relay sat the 503s out, with heartbeats on its connections, for as long as that jar stayed.

**The cause.** Every 503 was taken for an owner that is away or busy, and the rule of 007 does not apply, since the relay hears the whole shard.

**The test.** `OtherSchemasTest.soTheyAreWhenItMovesToOneThatCannotReadWhatTheViewIsMadeOf`.

**The cost.** Such watchers are closed even if the object moves on to a newer jar a moment later.
