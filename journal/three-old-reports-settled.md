# Three old reports of wrong answers

The known issues kept three reports that nobody had shown to be bugs of the present code. An independent check staged each again at f19c17e4.

| report | what was run | verdict |
|---|---|---|
| [11 approved holds expired](bugs/a-case-took-repeats-for-charges.md) | A form of the case that awaits each charge by name, on four cores of its own. 965d927b expired 381 of 480 approved holds. f19c17e4 expired none, though its TCP window closed as often | Mended |
| [26 wrong answers that were not kept](old-reports-staged-again.md#late-holds) | One collapsed sale with the same four faults on each build. 94865ee6 gave eight wrong answers, all late expiries. f19c17e4 gave none in 1,542,182 facts | They look mended, but cannot be identified |
| [Four late holds](../faults/outside/verdicts.md#at-d131ed73) | Only the owner's loop was stopped, with or without its thread for calls. At 330 to 410 ms the hold stayed held six times of six, and the judge's probes saw nothing. At 240 ms it expired three times of three | They fit a stall that the contract allows, though that proves nothing of the old run |

The new form of the first case is [in the outside check](../faults/outside/named-approvals-expire-behind-a-full-socket.py).

## The judge's blind spot

A node now logs the length and the end of each stall that puts calls in doubt. The judge takes one of at least 300 ms, during an attempt at that hold's charge, as a cause for a late hold, and for nothing else.
It counts such holds apart, since they rest on the node's own word, and disbelieves a stall within which the show granted a hold. In a run with wrong clocks it ignores the log.

Polling `GET /calls` would have named each call, but it lists only 100 for each node, and would add to the load that is being judged.
