# Sleeping objects' alarms exhausted the heap

**Fixed.**

**How it showed.** A million idle objects each had a timer a month ahead. Nodes with 256 MB died, above all as they took over shards.

**Found by** independent tests of the object engine and under stress, at 965d927b.

**Cause.** Each shard kept up to 24,576 alarms for each outlet, whatever the heap and however many shards the node had.

**Fix.** A node's alarms have a 64th of its heap, divided among the agendas that have any (`AlarmRoom`). A scan follows its share as that falls, since a takeover opens many shards at once.

**Cost.** A shard with more sleepers than its share passes over its wake rows more often.

**Test.** `FootprintsTest.aNodeWithLittleMemoryKeepsFewAlarmsAndStillFiresEveryTimer`.

**The same mistake elsewhere.** One object's filters could take 176 MB of any heap. With the default one, that left other objects no cache late in a long sale.
They now get 122 MB of that heap, and follow it (`Limits.objectFilterBytes`, `TablesTest.filtersStayWithinTheirBound`).
By calculation, an object with 20,000 keys a second therefore loses its older generation's filter after about 80 minutes, and asks the store about each new key. We have not measured what that costs.
