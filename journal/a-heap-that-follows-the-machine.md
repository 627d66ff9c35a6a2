# A heap that follows the machine

Every node had a heap of 2 GB. A hot show that falls behind fills that, and the collector then takes over a core. A container of under 3.5 GB could not hold it.

## Options

- **`MaxRAMPercentage` in the options files.** It needs no code, but has no upper bound: a node on 128 GB would touch 28 GB as it starts, and four such nodes would not fit.
- **Arithmetic in the launcher.** It would have to read both kinds of control group, and `holdfast cluster` would need the same in Java.
- **One class, `HeapSize`, which the launcher runs first.** This was chosen. The extra JVM took 0.27 s, once, on a busy machine.

A lone node takes only an eighth of the memory, since it cannot know how many others share its machine.

## What it gained

Nothing that could be measured. This is `bench sale --duration 46s --at 8s:kill-owner:3s` on 32 virtual cores, in turn, with a host that withheld much CPU.

| | granted a second | p99, s | gave up | steal, core-seconds |
|---|---|---|---|---|
| f19c17e4, 2 GB | 2,872; 12,532; 17,891 | 31.9; 31.9; 16.2 | 628,441; 113,310; 29 | 762; 370; 60 |
| 127c709c, about 6 GB | 9,962; 14,309; 5,076 | 31.7; 30.8; 31.7 | 241,505; 52,805; 476,176 | 354; 333; 622 |

Every answer was right, and no sale came back. The rate follows the steal, whichever the heap, so these runs show neither a gain nor a loss.
