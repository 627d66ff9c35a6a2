# A deleted room lost its sweep under an owner of 0.1.0

**Fixed.** It came with [keeping a deleted object's last messages](deletion-erases-a-sockets-last-messages.md).

**How it showed.** An independent test of the operator's tools deleted a room under an upgraded owner, and rolled that back. A guest entered again, and its node was killed. Its close was never handled, even after a whole upgrade.

**Cause.** 0.1.0 sets the sweep's timer only if the summary names no stored delivery. A deletion left deliveries and no timer, which that release never had. With no timer, no later owner found the session.

**Fix.** One rule holds in every format: an object with no timer has a summary that names no delivery. What a deletion keeps is found by its rows, for as long as there is an ended session.
An object that is loaded also makes its stored sessions known, so one that has lost its sweep heals at its next use.

**Rejected.** Erasing all in format 6 would lose the last messages again. Keeping the timer would list a deleted object.

**Cost.** One read as an object with sockets is loaded. If 0.1.0 sweeps the ended sessions, their deliveries stay on disk until the object is next deleted with a socket.

**Test.** `DeletedRoomTest`.
