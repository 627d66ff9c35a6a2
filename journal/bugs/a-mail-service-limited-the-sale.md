# A call that no timer named limited the sale

**Fixed. Found by** an independent test of plain use, on real nodes.

**How it showed.** A hold made a charge, which its timer named, and posted a mail to a service of 20 a second. Only 400 of 3,000 holds were granted. With that service down, the sale stopped at 16,384.

**Cause.** A time-out belonged to the turn, so every kind of call that the turn made counted as timed.

**Fix.** A kind gets a timer's time only if that timer names one of its new calls (`ObjectQueues.timeOutMillisOf`).

**Cost.** One small allocation for each timer that names calls.

**Tests.** `TwoServicesTest.aCallThatNoTimerNamesLimitsNoTurnWhoseOtherCallHasATimeOut`, and [a script](../../faults/outside/mended/a-mail-service-limits-the-sale.py) for real nodes.
