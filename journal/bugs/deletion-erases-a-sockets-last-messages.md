# A deletion erased saved messages

**Fixed.** A deletion ends an object's sessions, but what they are owed stays (S2).

**How it showed.** An independent test of clients and sockets killed an owner while 600 games ended and deleted themselves. All results were saved, but 13 players got none, and 1001 in place of 4000.

**Cause.** The deleting turn erased the sessions and all stored deliveries, and stored neither its own input nor what it sent.

**Fix.** It is stored like any turn that writes, with `End` as its last directive. Its sessions take no more inputs, but get a stream as far as that `End`. They are swept once they fall silent.
A row tells such a session from one that was given up by its timeline, so no encoding has changed, and 0.1.0 reads both as ended.

**Cost.** What a deleting turn sends now counts among its 4 MiB. The rows stay for up to 25 s, and [a new owner must find them](a-deleted-objects-socket-rows-stay.md).

**A wrong turn.** An empty timeline first stood for "given up". It is also the timeline of every shard that has had no loss, which `ForumStoriesTest` showed at once.

**Tests.** `SocketStoriesTest.whatWasSentBeforeADeletionOutlivesTheOwner`. `aDeletedObjectIsNotListedWhileItsSessionsAreSweptAway` guards the sweep.
