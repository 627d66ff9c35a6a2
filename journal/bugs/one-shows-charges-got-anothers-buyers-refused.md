# One show's charges got another's buyers refused

**Fixed. Found by** an independent test of plain use, on real nodes. The provider had no limit, and a sound show still refused 36 to 58% of its buyers.

| beside it | cause | fix |
|---|---|---|
| A show had holds of 2 s, and three answers in ten took 4 s | A slow mean counted as a queue in which nobody takes turns, so all shows went by the shortest hold | That needs a queue in which most answers are late |
| All charges of another show got 503 | Refusals counted as work ahead, whoever's they were | An object's refusals stop counting after a second with no answer for it |

At first it needed one in which none is prompt, which [hid real queues](prompt-answers-hid-a-queue.md).

**What is left.** If over half of the answers are slow, they still count as a queue.

**Tests.** `CallDebtTest.aShowOfShortHoldsLimitsNoOtherAtAServiceWhoseAnswersAreUneven` and `norDoesOneWhoseCallsAreAllRefused`, and [a script](../../faults/outside/mended/one-shows-charges-get-anothers-buyers-refused.py) for real nodes.
