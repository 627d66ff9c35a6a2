# The console, alerts and traces

**The console asks one node, which asks the rest over the links.** A page that called every node would need each one's certificate and
port to be reachable from a laptop. The census already did this for shards, so its rounds became `Canvass`, with three questions.

**Nothing is measured until someone looks.** The usual way to find hot keys is a sketch that every request updates. But a node already
keeps its objects in order of last use, and a hot one is always near the end. On a question, it notes the event counts of the last 1,024,
and looks again half a second later. The cost to a turn is one increment. It can miss an object that is busy only in bursts.

**Repair's progress is counted in shards.** A snapshot does not know its own size, since it copies a shard that is still growing.

**Alert rules rot silently:** a rule on a renamed metric never fires. So a test reads the rules, and looks for each name and bucket in a real
node's scrape, and for each alert's section in the runbook. No metric said that a shard is shut, as that takes a census, which we did not want
every scrape of every node to start. The rule subtracts the shards that nodes serve from the shards there are.

**Trace context is forwarded, and no spans are made.** A span for each turn needs an exporter, its threads and its dependencies, and
span ids that are never exported would break the trace for everyone else. So the two headers pass through unchanged, and the logs carry
the id. They are appended to a stored message or call only when present, so an untraced row has the same bytes as before. An untraced request
costs one lookup among its headers, one byte when it is forwarded, and some tests for null. Timers carry nothing: an expiry two minutes later
is not part of the click, and would add its bytes to millions of rows.
