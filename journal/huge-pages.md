# Huge pages, and the collectors again

**Decision.** A node keeps ZGC. While it rehearses, it asks the kernel to move the memory that it has filled into huge pages (`MADV_COLLAPSE`). No setting of the host changes.

## The problem

The hot object's thread is bound by cache misses. ZGC's heap is shared memory, for which distributions leave transparent huge pages off, so `-XX:+UseTransparentHugePages` does nothing for it.
A C program followed pointers through a gigabyte of such memory, on an EPYC virtual machine that was busy with other work, in one run.

| lines visited | a step in small pages, ns | after `MADV_COLLAPSE` |
|---|---|---|
| 8,000, which fit in the core's own cache | 49 | 28 |
| 100,000 | 399 | 262 |
| 2,000,000 | 377 | 209 |

Writing straight through was as fast either way. The call took 2.9 s for the gigabyte.
Small pages also slow a takeover: the kernel needs 230 ms to unmap a killed node's heap, and only then closes its sockets.

## Options

Sales of 13,000 holds a second for 18 s, with 50,000 watchers, in turn on 32 quiet cores. The hot thread did not spin. Cores leave out the first four seconds, and the times are of the median second, in ms. Only one run was audited.

| | hot thread | all cores | p50 | other shows' p99 | first second's p99 | the owner's pauses |
|---|---|---|---|---|---|---|
| ZGC | 0.83; 0.81 | 11.4; 10.9 | 3.30; 3.30 | 7.7; 6.5 | 32; 14 | 0.3, at most 3.8 |
| **and huge pages** | 0.76; 0.73 | 10.6; 10.2 | 2.99; 2.83 | 7.3; 6.6 | 19; 15 | 0.3, at most 6.3 |
| and compact headers too | 0.78; 0.78 | 10.5; 11.4 | 2.99; 3.62 | 7.1; 7.8 | 35; 17 | 0.3, at most 2.5 |
| G1 with both, and a young generation of 48 MB | 0.65 | 10.2 | 3.23 | 17.2 | 26 | 9.0, nine times a second |
| generational Shenandoah with both | 0.86 | 11.7 | 3.84 | 8.0 | 17 | 0.4, at most 3.6 |

In the second run with compact headers the host withheld 0.7 cores. They gained nothing in the other, so they stay off.
G1 has the fastest hot thread, but even so small a young generation takes 9 ms to copy.

In every run but G1's, the hot show alone fell behind for some seconds, by 0.3 to 1.5 s, with no other thread doing anything unusual. That is the [half speed](beside-the-hot-turn.md#the-bad-seconds) that we had met before, and no flag cures it.

## Costs

Copying the heap takes a few core-seconds of the rehearsal. Mappings with holes are left alone, so memory grows by an eighth of the others at most. A node that does not rehearse, or whose host has `transparent_hugepage=never`, keeps small pages, as does heap that is added later.
