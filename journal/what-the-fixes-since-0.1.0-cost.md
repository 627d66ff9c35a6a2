# What the fixes since 0.1.0 cost

## 965d927b against d131ed73

**The sale costs about 0.8 more cores (6%), and met 429s in two runs of three. Plain holds show no cost.** Every hold was granted, and every answer was right.
The tails overlap, and no sale had a quiet host. The machine and the method were as below.

| run | commit | sale's p50 | p99 | max | 429s retried | servers' cores | steal | holds' p99 | servers' cores | steal |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 965d927b | 7.42 | 82.9 | 156 | 0 | 13.5 | 236 | 3.97 | 4.06 | 0.25 |
| 2 | d131ed73 | 3.98 | 59.4 | 151 | 0 | 14.5 | 19.6 | 3.84 | 4.17 | 0.05 |
| 3 | 965d927b | 3.25 | 434 | 635 | 0 | 13.6 | 33.3 | 73.2 | 4.19 | 0.13 |
| 4 | d131ed73 | 9.86 | 301 | 811 | 4,535 | 14.4 | 40.8 | 3.44 | 4.11 | 0.04 |
| 5 | 965d927b | 4.19 | 40.7 | 122 | 0 | 13.5 | 110 | 3.42 | 4.18 | 0.07 |
| 6 | d131ed73 | 7.36 | 195 | 479 | 2,820 | 14.0 | 106 | 3.39 | 3.80 | 0.02 |

## 965d927b against 55b194d8

**The sale costs about 0.8 more cores (6%), has a worse tail, and now meets 429s. Plain holds show no cost.** No run had a wrong answer.

A fresh virtual machine: 32 cores of AMD EPYC, 125 GiB, Linux 6.18.44, 20,000 files, root. Its host had other tenants, and was not quiet.
After `./holdfast build`, each run did the default `./holdfast bench sale` and then the default `./holdfast bench holds`. The commits alternated, with no warm-up. Nothing was tuned, repeated or left out.
Each commit ran its own generator and audit; the newer audit has one more rule. Times are in ms. *Steal* is the core-seconds that the host withheld in the measured part.

### The sale
| run | commit | granted/s | p50 | p99 | max | gate p99 | 429s retried | servers' cores | steal | audit |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 965d927b | 8,735 | 22,544 | 30,933 | 32,506 | 500 | 251,640 | 9.71 | 941 | **531,017 unanswered** (exit 3) |
| 2 | 55b194d8 | 19,995 | 33.5 | 1,147 | 3,047 | 50 | 12,675 | 14.5 | 130 | every answer right |
| 3 | 965d927b | 19,995 | 4.64 | 90.1 | 250 | 15 | 0 | 13.7 | 110 | every answer right |
| 4 | 55b194d8 | 19,994 | 6.50 | 424 | 1,204 | 20 | 10,719 | 14.7 | 77.2 | every answer right |
| 5 | 965d927b | 19,995 | 2.70 | 13.6 | 61.4 | 5 | 0 | 13.7 | 6.58 | every answer right |
| 6 | 55b194d8 | 19,992 | 9.41 | 403 | 778 | 50 | 3,279 | 14.4 | 119 | every answer right |

### Plain holds
| run | commit | granted/s | p50 | p99 | max | servers' cores | steal | audit |
|---|---|---|---|---|---|---|---|---|
| 1 | 965d927b | 20,093 | 1.52 | 3.89 | 16.0 | 4.29 | 0.07 | every answer right |
| 2 | 55b194d8 | 20,094 | 1.36 | 3.65 | 17.7 | 4.15 | 0.03 | every answer right |
| 3 | 965d927b | 20,094 | 1.40 | 3.78 | 16.4 | 4.10 | 0.04 | every answer right |
| 4 | 55b194d8 | 20,093 | 1.32 | 3.46 | 13.6 | 3.96 | 0.02 | every answer right |
| 5 | 965d927b | 20,094 | 1.34 | 3.62 | 8.45 | 4.01 | 0.04 | every answer right |
| 6 | 55b194d8 | 20,094 | 1.34 | 3.82 | 9.41 | 4.03 | 0.02 | every answer right |

### Each whole run, as the host measured it
| seconds | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| wall | 295 | 200 | 193 | 194 | 187 | 201 |
| CPU | 2,842 | 3,217 | 3,087 | 3,251 | 3,041 | 3,213 |
| wait for the host's CPUs | 1,909 | 229 | 168 | 96 | 17 | 210 |

### What this shows
- **CPU.** 14.4 to 14.7 cores, against 13.7 in both old sales that kept up, whether the host was quiet or not.
- **The tail is worse, by an uncertain factor.** Only run 3 of the old commit had comparable steal: p99 90 ms, against 403 to 1,147. Run 4 had less steal than run 3, and 4.7 times its p99.
- **429s.** Every new sale had thousands. The two old ones that kept up had none. They were [traced later](bugs/quiet-objects-shut-a-busy-one.md).
- **The new commit never had a quiet host.** So the README's quiet figures (p99 8.1 and 11.6 ms, 12.7 cores) are not confirmed for it.
- Run 1 collapsed while the host withheld half of the cores. That is the known issue, and does not show that the new commit does better.

Links have version 11, and data has format 7. Each bug's file has what its fix costs in availability.
