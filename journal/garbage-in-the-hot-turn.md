# Garbage in the hot turn

## The problem

The sale is limited by the hot show's thread, at 44 µs and 15 kB of garbage a paid hold. About a quarter of its profile lies outside the tables and queues:
JSON (11%), sealing a section (5%), routing, the feed and Larkfield. We hoped for a few large sources of garbage there. There are none.

## Where the garbage comes from

This is async-profiler's allocation profile of the workers in `simulate engine tickets`, under ZGC. It has the accounts' turns as well as the show's, and includes the warm-up. The total is 29 kB a hold.

| source | bytes a hold |
|---|---|
| buckets that are copied as they grow | 1,420 |
| the tree of a turn's writes | 1,220 |
| `Codec.encode`, whose results are kept | 1,020 |
| Jackson's contexts and buffers, one for each value | 1,000 |
| the section | 805, and 127 for a second copy |
| finished JSON documents | 210 |

No source has over 5%. Nothing in `ObjectFeed`, `RecentChanges`, `Transactor` or `Reply` is among the 70 largest, which go down to 100 bytes.

## What we changed

| change | by itself |
|---|---|
| `JsonStreams` writes to a sink with no lock and one copy, and is renewed after 32 kB read or 256 kB written, not 32 kB of both | A hold's four documents in a warm loop: 1,206, 1,223 and 1,167 ns before; 1,171, 1,059 and 1,157 after. Garbage: 2,372, 2,132 and 2,444 bytes before; 2,146, 2,122 and 2,282 after |
| `PathPattern` keeps its segments in an array | not timed alone; matching is 0.8% of the hot thread |
| `Show.charged` uses the id that it was given | not timed alone; one string a hold |

Together they are **below the noise** of `simulate engine tickets`. Side by side on a crowded machine, the workers took 42.1, 31.1 and 30.5 µs before, and 39.9, 31.8 and 31.3 after. Garbage stayed at 26.4 to 26.5 kB.

A generator now lives longer, so one that a serializer has left inside an array is dropped at once. It would otherwise put a comma before the next reply.

## Wrong guesses, and what we left

- **A refusal seemed to cost 6 µs in `Show.refuse`.** All 78 samples are in that method itself, which makes three small objects. The profiler was attached after the code was compiled, so it
  probably charged inlined code to the nearest safepoint. `Values.ofAnyOtherVersion`, with 117 samples for testing a flag, looks the same. A profile with `-XX:+DebugNonSafepoints` would settle it.
- **`Section.encode` seemed to grow its buffer**, since `Encoder.number` appears above an array copy. It cannot: the buffer is made at the most that the section may need.
- **`DirectConstructors` seemed slow by reflection.** Of the 42 samples under `Constructor.newInstance`, 34 are in the record's own constructor.
- JSON takes 1.2 µs a hold in a warm loop and about 5 in the sale, so most of its cost is probably cold code and data. Readers and writers generated for each record would touch less, but must repeat all of `Json`'s strictness. We did not try them.
