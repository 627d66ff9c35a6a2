# Letting an operator see the data

**Decision.** `inspect --state` and `export` read rows from the store and decode them by their stored schemas. Neither runs a turn or needs the application's jar.

## The problem

Tried as an operator would, Holdfast could not say why an order had failed, or how many seats had been sold. Every answer needed a route that the author had thought of.

## One object

| option | why not |
|---|---|
| a read turn of the object | It is exact, but queues behind a hot show, costs that show's one thread, and gets no answer from an object that is stuck or suspended, which is when it is wanted. |
| a pinned store, as for a backup | It pins a whole node for twenty rows. |
| **scans of the owner's store, on a worker** | Chosen. |

The store holds only what cannot be lost. The owner first waits until it has all that was confirmed when the question came, and for a round that proves it is still the owner. The several scans are not of one instant, and the manual says so.
The schemas are read last, or a value written between two scans could name one that the reader lacks. Cells and maps are decoded by the node that was asked.

## All objects of a type

An export is a backup that reads only the range of state, and decodes in the command. So it inherits the backup's single moment, its rate limit and its low priority, and the nodes gained no code.
The price is that every type's state crosses the network, since keys are ordered by hash. A filter on the node would mend that if it comes to matter. A backup can start over after a failure, but an export has already written lines, so it fails.

One show with 10 million holds (480 MiB of rows, 1.17 GB of JSON), a heap of 64 MB, and one run each on a crowded machine:

| from | seconds |
|---|---|
| a backup | 21 |
| a running cluster, at the default limit of 12 MiB/s | 74 |

The second is under its limit because the command fetches, waits out the rate and decodes in turn.

Backups of formats 2 to 5 are read twice. In their layout an object that was once deleted has its schemas after its values.
