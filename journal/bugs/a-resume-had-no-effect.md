# A `resume` got 200, and had no effect

**Open.** No fix has been tried, and it has no test here.

**Found by** the last independent check of the promises, at d131ed73. One object stayed suspended to the end of a run.

**How it showed.** Just after all nodes had been killed and started, 12 of 12 objects stayed suspended after their `resume`. One of 12 did after a kill of the owner, and none if the test first waited for full strength.

**Cause.** `Inspector.order` does not wait for the owner. The manual tells an operator to check the outcome and to repeat the order.
