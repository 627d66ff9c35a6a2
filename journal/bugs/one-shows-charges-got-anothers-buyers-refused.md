# One show's charges got another's buyers refused

**Fixed for refusals, and open for uneven answers. Found by** an independent test of plain use, on real nodes. The provider had no limit, and a sound show still refused 36 to 58% of its buyers.

| beside it | cause | fix |
|---|---|---|
| A show had holds of 2 s, and three answers in ten took 4 s | A slow mean counted as a queue in which nobody takes turns, so all shows went by the shortest hold | None |
| All charges of another show got 503 | Refusals counted as work ahead, whoever's they were | An object's refusals stop counting after a second with no answer for it |

Two fixes for the first row [hid real queues](prompt-answers-hid-a-queue.md), which loses holds, and were undone.

**Tests.** `CallDebtTest.aShowOfShortHoldsLimitsNoOtherAtAServiceWhoseAnswersAreUneven` is expected to fail, as is [a script](../../faults/outside/open/slow/one-shows-charges-get-anothers-buyers-refused.py) for real nodes. `norDoesOneWhoseCallsAreAllRefused` and that script with `--failing` pass.
