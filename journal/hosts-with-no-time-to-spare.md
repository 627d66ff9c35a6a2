# Hosts with no time to spare

## The questions for separate machines

On one machine no network shares a node's cores, and nobody withholds them. Thirty small hosts and three large ones are the least at which a host has the fleet's neighbours.

1. Second by second, what do the hosts that set the p99 lack: CPU, heap or packets? And what does a successor lack after a power cut?
2. With real packets, what do fewer pushes, gathering and a larger heap each gain? What does a destroyed host cost the other shows?
3. Does the resulting code carry the sale on other machines? Do nice compilers help its first seconds, and a larger heap a successor? What happens with no large host?
4. On a slow set of machines, do nice compilers or a load balancer that heeds `/health/spare` save the sale?
5. The slowest hosts are still compiling when the sale begins. Does less inlining, or the first compiler alone, leave them more time?
6. With the final settings, on a new set: the sale, a destroyed host, no large host, and then hosts of four cores.
7. Does the frozen code pass among hosts of two cores? One run decides whether we go to full size.
8. The first run passed and the last did not. On the same machines, are the new nodes better or worse than the old? And what does a destroyed host cost where the others have room?
