# Refunds that mostly hang get half of all buyers refused

**Open, and not attempted. Found by** an independent test of calls, on real nodes.

**How it shows.** A provider allows 80 connections, and charges need 20. Nine in ten attempts at a refund hang. Of 2,000 buyers, 774 to 979 paid, and the rest got 429. At 2d95dd09, 1,800 paid and 119 holds expired. If all refunds hang, all 2,000 pay.

**Cause, by reading.** A kind is held to half of the slots only while it gets no answer (`Slots.slotsOf`). One now and then leaves it seven eighths, which its attempts keep for ten seconds each.

**To try.** No kind takes a free slot while another that holds fewer has calls waiting.

**Test.** `faults/outside/open/slow/hanging-refunds-get-buyers-refused.py` is expected to fail.
