# The last durable mark

**Problem.** One seed in 10,000 ended with every request refused, long after its faults had stopped.
Both owners had folded all of their own logs, and still had no room.

**Cause.** A follower learns how far the log is durable from the next append. An owner that falls
idle sends one last, empty append to say so, and nothing noticed if that was lost. In this seed two
nodes each followed the other's shard, and each was left with a long tail that it could not fold.
That tail counts against the node's bound on unfolded bytes, so neither could write, and so neither
ever sent another append.

**Choice.** Followers echo the mark, and the owner repeats it until they do. Echoing the durable
position of every append was simpler, but would have made a follower send an extra acknowledgment
for each batch, before its sync. Only the marks of empty appends are echoed.

**The check.** The simulator now also demands, at the end, that every copy knows its whole log to be
durable. That failed 6 of 2,000 seeds before the fix, and none of 10,000 after it.

**Commits.** cbd3f3b is the fix.
