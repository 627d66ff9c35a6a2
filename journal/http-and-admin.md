# The HTTP server, and an honest `/cluster`

## Serving clients

Parsing HTTP and writing to thousands of sockets would swamp the node's loop, so they have threads of
their own. Each passes the loop one batch of requests for each burst, and gets one batch of responses
back. Netty parses. Responses are written by a few lines of ours, since their heads have four
possible headers and nothing in them comes from the client.

Pipelined requests are served side by side and answered in order. One at a time would cap a
connection at one request for each gate wait, and a proxy in front of the cluster has few
connections.

Limits for each connection do not bound a server: 18,000 connections with a 1 MB body each are 18 GB.
So each thread also has one budget for all the requests and answers that it holds. When it is spent,
only large ones are refused, and pipelining stops. Refusing everything would let a few hoarders shut
out every buyer. Our first version counted only bodies. But one 64 KB read can hold 3,000 tiny
requests, or as many tiny headers, and each becomes a few objects; so heads are weighed too.
The number of connections stops 2,000 short of the process's limit on descriptors,
because a log that cannot open its next segment stops the node.

The test for that found a worse bug: turning reading off did nothing. A Netty decoder asks for more
input until it has passed a message on, and ours hands its requests over by a call.

A refusal ends with a half-close, and input is discarded until the client closes too. Closing
outright with bytes unread sends a reset, and a client that is still sending its oversized body
would never see the 413.

## `/cluster`

Operators and fault tests wait for `underReplicatedShards` to be 0 before they take the next node
down, so a stale 0 can cost a majority. Gossip or a summary in the coordinator would be cheap to
read, and wrong for just the seconds that matter. Instead each call asks every node, over the links.
A shard counts as whole only if, in that same round, its newest owner says so *and* each voter
answers and is trusted: for a moment after a voter dies or returns with an empty disk, its owner
still believes in it. It costs one small exchange with each node for each call, and concurrent calls
share rounds. Dashboards should use each node's `holdfast_under_replicated_shards` instead.

## Commits

d5ff6ef has the first version, which counted only bodies and never stopped reading. 9204a25 mended both.
