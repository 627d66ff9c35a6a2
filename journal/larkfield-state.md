# How a show is stored

**The problem.** One show takes tens of thousands of holds a second on up to 4,000,000 seats. Each
hold is a log entry that three disks must sync, so it should be small. A new owner must answer its
first hold quickly. And relays want the whole map now and then, without stalling the show.

**Seat states.** The options, by arithmetic for the largest show:

| layout | logged for one seat | entries read to get the whole map |
|---|---|---|
| the whole map in one cell | 1 MB | 1 |
| one entry a seat | a few bytes | up to 4,000,000 |
| pages of 256 seats, two bits each | 64 bytes | up to 15,625 |

We took the pages. The show reads them all when it is loaded, and keeps the map in memory: "is 14C
free?" reads nothing, the whole map is one array copy, and the free, held and sold counts are derived,
so they are never logged. A field like that is safe because a turn that throws takes the instance with
it. Loading pages on first touch would start a little sooner, but with scattered seats it trades one
scan for 15,625 point reads in the first second, and the first watcher would force the scan anyway.
(A page is now [stored in about half as many bytes](fewer-log-bytes-for-seats-and-feeds.md).)

**Who has a seat.** Only `GET …/seats/{seat}` asks. It is a second map, written when a seat is held and
left stale when it is freed, since the state says "free" first. That saves a write for every decline.

**Holds** are named after the version that made them (`h7`). One map, keyed by that version, both finds
a hold and lists holds in order. A hold that is lost in a takeover gives up its name to the next, which
is harmless: the gate made sure that nobody heard it. The names can be guessed, so a real shop would
check who is asking before it released one.

**The version** is the feed's. Every row of the contract's table changes seats and is published once,
so a second counter could only disagree with it.

A hold therefore reads nothing of the application's from the store. Its payment answer reads one record.
