# The fleet, with room

## The question

Among 309 hosts, an unannounced sale needed 40 s to reach its full rate, and 119 hosts were on probation. Stolen time and the move to a larger host exist only on separate machines.
So 33 of them, the fewest that showed both, are to answer:

1. With credits and the faster show, how soon has the sale its full rate, and how many hosts go on probation?
2. What do clearing the new owner (`Clearing`) and judging a host by its waits (`StealWatch`) change?
3. What rate of reads from a view do 33 nodes carry beside the sale?
