"""Traffic in lulls and bursts."""
import random
from time import time as now

SPELLS = [(0, 2), (0.1, 3), (1, 4), (1, 4), (1, 4), (2, 2), (6, 0.5)]  # A multiple of the usual rate, and its seconds.


class Pace:
    def __init__(self, dice: random.Random) -> None:
        self.dice, self.multiple, self.until = dice, 1.0, 0.0

    def actions(self, usual: float) -> int:
        """How many to begin now, in place of the usual number."""
        if now() > self.until:
            self.multiple, seconds = self.dice.choice(SPELLS)
            self.until = now() + seconds * self.dice.uniform(0.3, 1.5)
        return int(usual * self.multiple + self.dice.random())
