# One show's charges got another's buyers refused

**Fixed. Found by** an independent test of plain use, on real nodes. The provider had no limit, and a sound show still refused 36 to 58% of its buyers.

| beside it | cause | fix |
|---|---|---|
| A show had holds of 2 s, and three answers in ten took 4 s | A slow mean counted as a queue in which nobody takes turns, so all shows went by the shortest hold | That needs a queue in which no answer is prompt |
| All charges of another show got 503 | Refusals counted as work ahead, whoever's they were | An object's refusals stop counting after a second with no answer for it |

**Cost.** On a link that loses packets, where some answers are prompt, long holds can lengthen the queue of short ones. That is by reading.

**Tests.** `CallDebtTest.aShowOfShortHoldsLimitsNoOtherAtAServiceWhoseAnswersAreUneven` and `norDoesOneWhoseCallsAreAllRefused`, and [a script](../../faults/outside/mended/one-shows-charges-get-anothers-buyers-refused.py) for real nodes.
