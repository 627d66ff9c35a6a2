# After an outage, live holds expired behind the calls of holds that had ended

**Found by** an independent trace of sales that did not recover from faults.

**How it showed.** A provider was down for 70 s, and holds lasted 30. Of the 5,988 that still had over 20 s when it returned, 5,754 expired, while it got 18,460 calls about holds that had ended.

**Cause.** A backlog was read oldest first, some 28,000 calls ahead, and the expiries' refunds had equal turns.

**Fix.** Once a time-out overtakes a backlog, its newest calls go first, down to the last that timed out (`LiveBacklog`). Meanwhile the object's other backlogs for that destination have only a page in hand. Only two pages wait in memory, where the order cannot change.

**Options.** Always newest first would lose holds after a short outage, all of which oldest first saves. Oldest first among the live ones saves none once time-outs come faster than the backlog is sent. Neither was built.

**What failed.** To bound the reading of inherited calls too kept a retry waiting behind hanging repeats. They are in doubt, and never time out, so they are read as before. To read 1,024 calls ahead took 13 s at a small provider.

**Cost.** The oldest calls wait longer. The order is kept in memory, for the newest quarter of a million calls, and an object that is evicted falls back to oldest first.

**Test.** `BacklogOrderTest`.
