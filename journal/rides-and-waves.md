# Requests in waves

## The question for separate machines

On one machine four nodes have three links each, no tunnel, and cores that nobody withholds. There, turns on the loop gained nothing, and waves gained up to an eighth.
**With 29 links and real packets, do waves stay together, and what do they and each smaller lever save within a p99 of 50 ms?** Thirty hosts are the fleet on which the earlier figures were taken.
