# Compiled codecs, and a fast path for plain JSON

**Decision.** Each stored record class gets a generated writer and reader (`RecordCompiler`). JSON stays on the object's thread,
but plain records take a fast path (`runtime/json`) that gives up at anything unusual and lets Jackson decide. Stored bytes, JSON
and error messages are as they were.

## The problem

A paid hold reads two JSON documents and writes two, and it encodes twelve stored values and decodes two. The binary codec called each
accessor by reflection, boxed every number into an array, and made a new buffer for every value. With routing and Larkfield's own work,
that was about 9 µs of the 28 that a hold cost its show's thread.

## What we measured

A microbenchmark ran those operations on Larkfield's own records, under ZGC. For the cold figures it read 1 MB between two holds, which
empties the core's own caches but not the shared one. Each figure is the best median of 15 rounds, and a range is over three runs.
The machine was overloaded by other work throughout, so compare the rows and do not trust them to the last digit.

| for one paid hold | warm, µs | cold, µs | garbage |
|---|---|---|---|
| binary: reflection | 1.2 to 1.4 | 1.8 to 2.0 | 3.8 kB |
| **binary: generated code** | 0.6 to 0.7 | 1.0 to 1.1 | 1.3 kB |
| JSON: stock Jackson (one run) | 1.5 | 2.3 | 5.3 kB |
| JSON: Jackson with Blackbird (one run) | 1.1 | 1.8 | 4.5 kB |
| JSON: Jackson with a parser kept for each thread, as before | 0.9 to 1.0 | 1.3 to 1.8 | 2.3 kB |
| **JSON: the fast path** | 0.4 to 0.5 | 0.9 | 0.6 kB |
| JSON done on other threads: the stored values that would take its place | 0.15 | 0.3 | 0.4 kB |
| binary and JSON together, before | 2.5 to 2.6 | 2.9 to 3.3 | 6.1 kB |
| **binary and JSON together, now** | 1.3 to 1.4 | 1.8 to 2.0 | 1.8 kB |

A listed row, decoded and rendered, went from 0.33 µs and 980 bytes to 0.21 µs and 660 bytes.
We had aimed at 1.5 kB of garbage for a hold, and missed. Most of what is left is the encoded and decoded values themselves.

**A real node is colder than the microbenchmark.** We profiled `bench sale` at 10,000 holds a second on the same overloaded machine, with an early
version of batches. Codecs, JSON, routing, feeds and Larkfield's own code were 22% of the owner's turns, against 29% before. That is still about 9 µs for each
hot hold, though it includes the listings, reads and other objects on that node, and the JIT compiler had not finished. So the aim of 2 µs is not
shown to be met outside the microbenchmark. The profile is flat: no frame in the codecs or in JSON has 1% of the turns' time.

## Where to parse and render JSON

The other design has the node that takes a request parse its body and send it on as a stored value, and render the reply from one.
We measured only what that would leave on the object's thread. It would save a further 0.3 to 0.6 µs, and we did not build it, because:

- It adds work to the cluster as a whole, since every body and reply is converted twice.
- It needs the text path as well: for nodes with different jars, for classes that have no stored form, and for `Request.body`, whose
  class only the handler knows.
- A reply that is kept under an idempotency key must be repeated byte for byte, also after an upgrade, and a call must send the same
  JSON at every attempt. Both are stored by the turn, so they would have to be rendered in it anyway. The table's row leaves that out,
  and so flatters this design.

Blackbird replaces Jackson's reflection, but not its parsers, generators and contexts, which cost more for documents of 50 bytes.

[The hot turn](the-hot-turn.md) says that we would rather not own a parser. What makes this one bearable is that it never refuses
anything. It knows strings, numbers, booleans, and enums, arrays, lists and records of those. It gives up at an annotation, a bean getter,
a library's interface or a record that contains itself, and at an escape, an exponent, a repeated name or any error in the input.
So all messages are still Jackson's. The price is that a record's constructor or accessor may run twice for one document.

`PlainJsonTest` compares the two on random values and damaged documents, and we ran it once with 150,000 values of each class. To see that
it can fail, we removed eight checks from the fast path, one at a time. It caught seven. The eighth guarded against `-0`, which we
had guessed Jackson might read as a negative zero. It does not, so that check is gone.

## How the code is generated

The generated class knows no format. It passes each component between the record and a constant object, so the binary format and JSON
share one generator, and each format stays in plain Java. We chose the JDK's class-file API over a tree of method handles because its
output is straight-line code in every tier of the JIT compiler; we did not measure the tree. JSON's fields may come in any order, so
its reader still fills an array and calls the constructor by reflection.

Meeting a class costs about what it did, or less. In a new JVM, the first encoding and decoding of a hold took 9 to 13 ms instead of 18 to 28,
and the first request body 5 to 7 ms instead of 23 to 41, since Jackson no longer inspects the class. The first codec of all took 55 to 87 ms against 46 to 83,
and a node makes that one when it checks its jar at start.

**Wrong guess: anything would beat Jackson on a listing.** The first fast path took 0.38 µs for a row against 0.32. A sixth of that was
writing numbers a digit at a time, and its buffer grew from 1 kB for every page.
