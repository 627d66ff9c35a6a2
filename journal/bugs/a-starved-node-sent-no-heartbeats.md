# A starved node's watchers heard no heartbeat

**How it showed.** An independent test of the core confined a node to one core beside busy loops for ten seconds. Its watchers heard nothing for up to 9.5 s, where 2.5 s is promised, and clients leave after 7.

**Cause.** The threads that serve watchers ran at nice 5.

**Fix.** They have a normal share, and still keep to their corner of a large host, from which [the measured gain](../beside-the-hot-turn.md) came.
We ran six watchers of a show with eight buyers, and 30 busy loops on their node's one core, three times each way.

| the threads | longest silence, s |
|---|---|
| nice 5 | 11.25; 6.13; 2.26 |
| nice 0 | 0.99; 0.56; 0.21 |

That is far more than the threefold change of share, and we did not trace why. A node that gets no CPU at all is still silent.

**Test.** `PusherTest.theThreadThatOwesHeartbeatsIsNotMadeNice`.

**Cost.** On a full host, pushes take more time from requests. We did not measure that.
