# After one hiccup, a show expired only one hold for each slow read

**Mended.** Timers and answers now share an object's time with its requests, and not its turns.

**How it showed.** Found by a tester of the core promises. Four hundred clients each asked for a page of 10,000 holds, which takes 20 ms, and the owner stood still once for 260 ms.
Of 800 holds, 709 then expired over 1.5 s late, and the worst by 10 s.

**The cause** was the mend of B61. After timers had kept requests waiting for 250 ms, `Mailbox` let the two alternate until either queue was empty. A stall, or a request's own turn,
counted towards those 250 ms. With a page between any two timers the show expired 50 holds a second, so the timers' queue never emptied.

**The fix.** `Mailbox` counts how much more time timers and answers have taken than requests, and lets a request pass only while that lead is 250 ms. The request's turn is taken off the lead.
The lead never grows beyond 250 ms, so a stall of any length lets only one request pass. The wait for a worker no longer counts at all.

**The tests** are `afterAStallQuickTimersStillKeepUpBesideSlowReads` and `aWorkerThatComesLateBeginsWithWhatIsOwed`, in `MailboxTest`. The test of B61 is unchanged.

**The cost.** Beside timers that never let up, slow requests get half of the time, where they had half of the turns.

**A tester's attack on the latest fix.** We ran 100 timers that never let up beside eight readers of 20 ms pages, and paused the owner for 300 ms. No read took over 0.9 s, though most got 429, and the request that cancels the timers took 0.3 s.
