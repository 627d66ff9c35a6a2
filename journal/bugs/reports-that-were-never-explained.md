# Reports that were never explained

Each is a failed run of a build before 2d95dd09, whose cause was not proved. None has a test, and a later run that holds proves nothing of an earlier one.
Most are in [the verdicts](../../faults/outside/verdicts.md), under the commit that is named.

| report | what is known |
|---|---|
| Overloaded sales had 26 wrong answers, which were not kept. | They [look mended, but cannot be identified](../three-old-reports-settled.md). |
| Four holds stayed up to 2.5 s late on starved nodes (d131ed73), and one 2.3 s late among 24 nodes (a52e3ee6). | They [fit a stall](../three-old-reports-settled.md) that the contract allows. The judge now excuses a stall that the owner has logged. |
| Before the rule of doubt, twelve approved holds expired while their show answered, and 28 late holds were not traced (8af8f23a, e5fba434, 50b9371e, fd075b4d). | That mechanism [has been replaced](../calls-in-doubt.md). |
| A prototype with a ring of young rows had seven wrong answers in an overloaded audit. | [Two overloaded sales](../old-reports-staged-again.md#overloaded-sales-with-young-timers) with today's ring had none. |
| An upgrade under load had 53 charges for holds that the shows lacked, and 94 mismatches (2b7615ea). Two more such runs left requests unanswered on a full host. | The same picture was [the audit's fault](the-audit-listed-shows-too-soon.md) in a staging with no upgrade. The 94 were not each traced. |
| Attempts reached a service up to 1.3 s after their deadlines on starved machines, and one before its `Retry-After` (d8d7fdef, 729f496c). | In [a later staging](../old-reports-staged-again.md#attempts-after-their-deadlines) the recorder was late, and no attempt. |
| A node died with no fault, no line in its log and no crash file (fbaa771, seed 270105003). | A stray kill is suspected. |
| A storm of sockets beside nodes of 965d927b had 19 unexpected closes (a52e3ee6). | Nothing. |
| Two slow watchers were flagged as closed without cause (78c4f595, seed 7731). | The recorder [misdated such closes](the-recorder-misdated-a-slow-close.md). That record was not examined. |
| One of three sales with a killed owner never came back within 100 ms. | A restarted node's rehearsal is [the guess](../the-slow-seconds.md). |
| On a full host, a lone get from a large object got 429, and the sockets' p99 was once 4,342 ms. | [The old build was as erratic there](../what-was-not-tuned-for.md). |
| The first fleet with credits needed 11 s to reach its rate, where f19c17e4 had needed 3. | [The next run](../the-fleet-with-room.md) needed 4. |
| Three cases of earlier bugs could no longer be staged. | Two have heirs, [one](../three-old-reports-settled.md) [each](../two-checks-that-could-not-be-staged.md). `overdue-holds-outlast-a-takeover` held once, and [has since failed to stage](../the-long-runs-at-c623e1b5.md#the-outside-cases). |

[A restart that took a minute](a-restart-took-a-minute.md) and [a leaked buffer](a-buffer-leaked-at-an-http2-greeting.md) have files of their own.
