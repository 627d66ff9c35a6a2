# The testkit and the clients

## The testkit is the simulator's world

An author needs to see their object through a takeover. Three real nodes in the test's process would take seconds to start, and
could not let a month pass. A fake `Context` would be quick, but would test the fake. The simulator already runs the production
code on a virtual clock, so the testkit is a few small classes on top of it.

Living through a month tick by tick is too slow, so beyond 20 seconds the wall clock moves in a thousand leaps. That broke the
day idle nodes began to tick less often: a daily timer fired 28 times in 30 days. Each leap now ticks every node. Keys age by
the monotonic clock, and so do not expire in a leap.

## Three errors

This rule proved wrong, because browsers and proxies repeat requests unseen. [Its replacement](certain-outcomes.md) has no `Attempt` header.

What a caller may do next depends on all the attempts, and not on the last. A 429, a refused connection or a 401 says only that
*this* attempt did not run. So a client keeps one bit, "some attempt may have run", which only the object's own answer clears.
For the same reason a node that fails before it reaches an object says `node_error`, and not a handler's `internal_error`.
`Attempt: 2` makes the owner save even a refusal, so it is sent only when that bit is set, and not after a 429.

## Finding the owner

A header on forwarded answers could name the owner, but each client would pay a hop for each new object, and most objects are
used rarely. So nodes serve the whole map, one number a shard, with the type behind each route. The Java client fetches it
every five seconds while it is in use, and sooner after a failure. The TypeScript client does not: a page may talk only to its
own origin. Its compiled form is checked in, so that Larkfield builds without Node, and CI checks that it is current.

## Adding a field

Old code that writes a value back drops the components that it skipped. We looked at two cures. Carrying the unknown tail over
to the new value is wrong whenever that value is no copy: a new bid would inherit the last one's note. Refusing the write would
make objects read-only on old nodes, and for good after a rollback. So the rule is the usual one, and the guide says it: upgrade
first, and use the field afterwards. (Old code now [keeps those components](stored-schemas.md), unless the author calls `replace`.)
