# One object's waiting clients took every connection

**Found by** an independent stress test. Clients of one deferred reply shut out all others, even the request that would end their wait.

**Cause.** Waiters were bounded only in bytes, and connections always ran out first.

**Fix.** They share the WebSockets' places (`WaitingPlaces`), and an object takes no more than it leaves free. They may also use half of what WebSockets must leave, or a full audience would end every wait.

**What failed first.** The node's assembly did not pass the places on, which only a rerun on real nodes showed.

**Cost.** One object keeps about 10,600 clients waiting at a node with the default heap. Others get 503 `pending`. Each pipelined wait counts as a connection.

**Test.** `ReplyWaitersTest#oneObjectsCrowdTakesHalfOfTheConnectionsAndGivesThemBack` and `WatchersTest#watchersAndWaitingClientsShareTheirPlaces`.
