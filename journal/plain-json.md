# Plain records skip Jackson

**Decision.** A record that has no annotation, interface or getter, and holds only text, whole numbers, flags, bare enums, lists and other such records, is written and read by code of our own (`PlainJson`).
That code refuses nothing. At any document that it does not expect it gives up, and Jackson reads that from the start.

## The problem

A paid hold has four documents: the request, the reply, the charge and its answer. They took 4.1 of the hot thread's 42 µs, though only 1.2 µs in a warm loop.
Each went through a thread-local, a context, a tree of serializers and a method handle for each field, and few of those were still in the cache.

## Options

| option | what became of it |
|---|---|
| Readers and writers generated on Jackson's streaming API | Not built. The profile had 0.3 µs in renewing the parser and generator alone, and more in their tokens and buffers. Each reader would also have had to repeat all of `Json`'s rules and messages. |
| A whole parser of our own | [Rejected twice](generated-codecs.md), since it must be kept true to Jackson for every input. |
| JSON on other threads | Not built. A body runs the author's constructor, which the loop may not do, and a kept reply is one of its turn's writes. |
| **A subset that gives up** | Chosen. It has to be right only about what it accepts: ASCII without escapes, numbers of up to 18 digits, each field at most once, and none that is unknown. Every error message is still Jackson's. |

The writer is the stored values' generated one (`RecordCompiler`), given other components. Text with anything to escape goes through Jackson by itself.

| µs a hold on the hot thread, one profile each on a crowded machine | Jackson | direct |
|---|---|---|
| reading the request, with its constructor | 1.46 | 0.80 |
| writing replies, listings included | 1.45 | 0.89 |
| writing the charge | 0.92 | 0.39 |
| reading its answer | 0.68 | 0.43 |

So it gains 2 µs, which is less than we had hoped. Much of what is left looks like the first touch of a body, or of new memory.

## What it costs

- About 450 lines. `PlainJsonTest` holds them to Jackson on 5,000 values and 200,000 damaged documents.
- A document that is given up is partly read twice, and so an inner record's constructor may run twice. An outside service whose answers have fields that the record lacks always takes that path.
