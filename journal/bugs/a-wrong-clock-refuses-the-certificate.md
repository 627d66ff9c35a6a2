# A node with a wrong clock refuses its certificate

**No fix is planned.** A node must refuse a certificate that has expired, and has only its clock to go by. [The fault model](../../docs/fault-model.md) says so.

**Found by** the outside check with `--tls --clocks`, in seed 408937337 [at ed496389](../../faults/outside/verdicts.md#at-ed496389).

**How it showed.** A node was restarted with its clock 31 years ahead, and did not start until the clock was right. The judge had no excuse for that, so the run failed on P11.
