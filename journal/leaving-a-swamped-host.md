# Leaving a swamped host

## The question for separate machines

On one machine a hot show left its small owner in 0.8 s, and among 33 machines in 4, because there the owner's network shares its two cores. **Does a pause bring that under 1.5 s, and the backlog under ten?**

The first run left the small hosts as the limit, which one machine cannot show either. **Under the sale, do waves, a longer linger or nicer compilers lower their p99? Should the large hosts keep their other shards, and does a successor without any recover sooner?** And what are the waits on hosts of four cores?
