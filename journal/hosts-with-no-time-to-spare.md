# Hosts with no time to spare

## The questions for separate machines

On one machine no network shares a node's cores, and nobody withholds them. Thirty small hosts and three large ones are the least at which a host has the fleet's neighbours.

1. Second by second, what do the hosts that set the p99 lack: CPU, heap or packets? And what does a successor lack after a power cut?
2. With real packets, what do fewer pushes, gathering and a larger heap each gain? What does a destroyed host cost the other shows?
3. Does the resulting code carry the sale on other machines? Do nice compilers help its first seconds, and a larger heap a successor? What happens with no large host?
