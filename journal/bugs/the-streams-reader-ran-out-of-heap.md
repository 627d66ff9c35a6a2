# The stream's reader ran out of the heap that the manual gave it

**Fixed.** What grew is bounded in bytes.

**Found by** independent tests of the connectors and of limits, with heaps of 256 to 400 MB where the manual asked for about 200.

| load | cause | fix |
|---|---|---|
| 100,000 objects, each of which had first written its twelve maps in an order of its own | A whole decoder was kept for each distinct row of schemas, for ever. | `Descriptions` numbers single schemas. An object keeps a byte for each, and decoders are in a cache of 8 MB. |
| Values of 3.9 MB, into PostgreSQL | A batch of 64 MB went out as one statement, which the driver copied twice. | A batch is counted as the UTF-8 that it is, and a statement has 1 MB, or one row more. |
| One object that logs 16 MB a second | 32 blocks of 8 MiB were read ahead, each packed, expanded, and as entries. | At most 24 MiB are read ahead, and only the block in use is expanded. `restore` and `export` share that code. |
| Our own tries after those fixes: 3.9 MB of control characters, which are 25 MB as JSON | The driver copied that one row's statement several times. | Rows of over 4 MiB go ahead in pieces, which the server joins. |
| By reading: a value with 900,000 small records | Each record became three maps on its way to JSON. | `PlainValues` reads a large value's elements only as they are written, and the tables' escapes are made while writing. `export` and `inspect` share that. |

With all of that, a reader with 200 MB took values of Japanese text, of control characters and of records into PostgreSQL, the records at 27 MB of JSON each.

**The tests.** `ChangeDecoderTest`, `ReplayTest`, `PendingRowsTest`, `PlainValuesTest` and `PostgresFormsIT.aValueThatGoesInPiecesArrivesWhole`.

**The cost.** Blocks are expanded on the thread that applies them. Three to six large ones are fetched at once, where 16 or 32 were.
A value of over 16 KiB is read once more for each level of its lists. Two catch-ups of 800,000 rows on four shared cores took 13.3 and 16.5 s, against 12.7 and 16.0 s before any of the fixes. That was before the last two rows.

**Not bounded.** One value's JSON is still made as a whole, and long names in many small records can make it far larger than the 4 MiB that are stored.
