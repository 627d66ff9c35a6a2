# Generated codecs, and no reading back of plain records

**Decision.** Each stored record class gets a generated writer and reader. A value is read back, to see that it survives, only if one of its records has a constructor or accessor of its own, or it holds a map. The stored bytes are unchanged.

## The problem

Stored values were 12% of a hot show's time and a third of its garbage. Each record was written by reflection, read back, written again, compared, and copied behind its header.

## What each step gained

A microbenchmark encoded a paid hold's eleven values and decoded two, with records shaped as Larkfield's, under ZGC. Each figure is the best of twelve rounds, and a range is over two or three runs on a crowded machine.

| | µs | garbage, kB | to decode one hold, ns |
|---|---|---|---|
| before | 2.2 to 3.0 | 7.0 | 93 to 101 |
| the header first, in one buffer of the usual size | 2.1 to 2.6 | 4.9 | the same |
| and plain records are not read back | 1.0 to 1.1 | 2.3 | the same |
| and generated code, from 3615063 | 0.5 to 0.6 | 1.8 | 55 to 67 |

## How a record is known to be plain

Reflection cannot tell the compiler's constructor from one that an author wrote, so `PlainRecords` reads the class file once, and compares the instructions with the only ones that it accepts.
Anything else, or a file that cannot be read, means that every value is tried as before. Trying only a sample of values would have been simpler, but a constructor that escapes `&` spoils only some.

## What we left

- **A pool of encoders,** as at 3615063. Remembering each codec's usual size gets most of its gain with no thread-local state.
- **JSON.** A paid hold's four documents are 9% of the worker's time and 2 kB. 3615063's own parser saved half a microsecond of that, for a second parser to keep true to Jackson.
- **Routing, metrics and clocks.** None reaches 1% of the profile.
