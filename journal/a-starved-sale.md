# A starved sale

**Decision.** On a host of eight cores or more, a node's threads keep off every core that is full while others are not, and a hot thread that never rests keeps its core to itself (`CoreWatch`).

With half of every core taken, the sale waits for cores and for nothing else. The load's generator takes four of the sixteen that are left, so the machine is full. The owner's loop ran 17% of the time, and waited for a core 83%.
With two fifths taken, keeping the core raised the holds from 16,100 a second to 17,000, switched within one run.
