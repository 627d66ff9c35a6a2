# Old code gave one person's data to another

**Fixed, by a change of design: a jar uses a value only if it knows all of it.** The carrying of unknown components is gone.

**How it showed.** After a rollback, old code promoted Bob from a queue into Alice's place. He got her card, and lost his own.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** A record that old code built inherited the unknown components of whatever it overwrote. Nothing can tell the next state of a thing from
its successor, so this was a guess. Each of three earlier designs guessed less often, and each was wrong somewhere.

**Fix.** `Survey` looks at a value of another schema before it is read or updated. It objects to a present component that the reader neither has nor
has retired, to an unknown constant, and to a schema that has retired a component which the reader still has. The turn is then undone, even if its
handler caught the exception, and [its event waits](037-an-upgrade-parked-messages.md). `replace` gives the old value up, and does not
read it. A relay still shows the part of a view that it knows, since it stores nothing.

**Tests.** `RollbackTest.oldCodeGivesNobodyAnothersComponents`, and `SchemaFamiliesTest`, which tries every admitted history of three jars over three components.
The tests of carrying went with the code. In Notebooks the second jar now keeps the first one's component, and fills its own only in the idle notebooks:
the busy ones must answer throughout, as before, which under this rule takes an application that follows the guide.

**Cost.** Availability: a value that uses a new component gets 503 whenever an old node owns it, and after a rollback until a newer jar runs. Declaring a
component in one release and filling it in the next avoids that. No stored format changed, and values that were carried before are still read.

**Not taken.** Activating a schema once every node has it, or handing the shard to a newer node, would help an upgrade and not a rollback.

**Review.** `NotebooksIT` now also rolls every node back under load and faults, and forward again. No promise was broken.
