# Young timers, and rows that pass

**Decision.** A busy object keeps its newest timers in a ring, and gives the log their rows already encoded. A table that is much written and seldom read, as request keys are, keeps its writes in such a ring until the store has them. The stored format is unchanged.

## The problem

A paid hold took the show's thread 19.6 µs on a fast core and 35.5 on a slow one, so one show could not carry twice its sale. Tables, keys and queues were 11 of the 19.6.
Most of that was spent on rows that nobody reads: a timer's two rows are written, hashed or sorted, deleted and cleaned within a second, and a request's key is hashed, and then evicted row by row.

## The ring

`RowRing` appends a record to a chunk, and chains it from one word of a flat index. The oldest chunk leaves whole, and the index is not told: a search stops at the first position that has left. Nothing is ever removed singly, cleaned or moved.

## Young timers

| question | chosen | rejected, and why |
|---|---|---|
| What does the log get? | The same two rows as ever, and their deletions. | One record for each batch. It needs a format, and a replay in takeovers, snapshots, backups and `inspect`. Encoded straight into the section, the four changes cost the thread little. |
| How do the tables not find them in the store? | Every read of the store skips a name that is young, or whose end the store may lack (E9). | Telling the tables of all deletions before any read, as calls do. Timers' tables are read at each expiry. |
| Who may have them? | An object earns room for one with each timer that it cancels, and loses room for 16 with each that has to be listed. | A threshold of open timers. With payments off no timer is cancelled, and all would be written twice. |
| When is one listed? | When it keeps six records in memory for each young timer, at its own time, after 8 s, or when it is set again. | After two seconds. A show that is behind by more would then pay for both designs. |

## Rows that pass

A table used to set its writes aside after 32,768 without a read, and one read ended that. So only Larkfield's pages of seats ever did, and no seed of the simulator.
Now reads search the ring. Request keys pass as soon as their table is busy. Another table does while under one read in 16 writes would need the store, and until it is scanned.
What counts as busy follows the object's cache (`Limits.busyRows`), which the simulator draws, so its seeds reach both designs. `young-unlogged` and `passed-too-soon` are their plants.
