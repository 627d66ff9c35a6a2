# A short pause closed a node's sockets to a busy object

**Fixed.** A session gets all that it has missed, in instalments.

**How it showed.** In an independent test of clients and sockets, 100 guests were each sent 100 kB a second, and their node was paused for 7 s, where 10 are allowed. All were closed with 1001, though each was owed only 0.7 MB.

**Cause.** A new stream read all that its session had missed in one turn, and gave the session up beyond 32 MiB, however many sockets it had.

**Fix.** That much is now one instalment (`Missed`), and the stream asks for the next as it drains (`CatchUpEvent`). A session is given up only after a minute in which it got no less behind, or a slow link would keep deliveries on disk without end.

**Rejected.** Queueing new deliveries behind the replay would fill the object's gate, which the next instalment must pass too, and would stop the object for everybody.

**Cost.** Until the last instalment the session's own messages wait, and it misses what turns send without writing, as it did during the fault. Its node must still hold what its clients have yet to read.

**Tests.** `SocketStoriesTest.aSessionGetsAllThatItMissedHoweverMuchThatIs`, `OwnerSessionTest`, and `SocketStormTest` under random faults.

**A wrong turn.** A first story of giving up failed: a session that loses every frame of its stream, and still gets its receipts, [replayed without end](a-lost-stream-was-replayed-without-end.md). `OwnerSessionTest` took that story's place, and is narrower.
