# The stream's reader ran out of the heap that the manual gave it

**Fixed.** All three things that grew are bounded in bytes.

**Found by** independent tests of the connectors and of limits, with heaps of 256 to 400 MB where the manual asked for about 200.

| load | cause | fix |
|---|---|---|
| 100,000 objects, each of which had first written its twelve maps in an order of its own | A whole decoder was kept for each distinct row of schemas, for ever. | `Descriptions` numbers single schemas. An object keeps a byte for each, and decoders are in a cache of 8 MB. |
| Values of 3.9 MB, into PostgreSQL | A batch of 64 MB went out as one statement, which the driver copied twice. | A batch is counted as the UTF-8 that it is, and a statement has 1 MB, or one row more. |
| One object that logs 16 MB a second | 32 blocks of 8 MiB were read ahead, each packed, expanded, and as entries. | At most 24 MiB are read ahead, and only the block in use is expanded. `restore` and `export` share that code. |

**The tests.** `ChangeDecoderTest`, `ReplayTest`, and `PendingRowsTest`.

**The cost.** Blocks are expanded on the thread that applies them. Three to six large ones are fetched at once, where 16 or 32 were.
