# Four seeds of the simulator failed

**All four are traced, and their causes are mended.** At 124aef8, three of the 100,000 seeds from 27100001 failed, and one of the 3,000 from 27020001 with `--losses`. Each was a wait that lasted too long, and none lost a write.
Any change shifts the draws, so each cause has a test of its own that depends on no seed.

| seed | what broke | cause |
|---|---|---|
| 27143723 | `HOLDS_EXPIRE_ON_TIME` | [A second handover began a timer's wait again](a-second-handover-made-a-timer-late.md) |
| 27157169 | `SERVICE_GOES_ON` | [A show whose turns all waited for the log refused nobody](careful-turns-hid-an-overload.md) |
| 27161381 | `SERVICE_GOES_ON` | [A backlog of inherited calls](expiry-behind-a-backlog.md). After a handover a show had dozens, and its outbox held two or three at a time. Its timers waited for them, and its requests for the timers |
| 27022191, with `--losses` | `PROGRESS` | [A newcomer's snapshot started over at each large fold](054-snapshot-starts-over.md) |

We had guessed at the causes from the ends of the traces, and were wrong about the first two.

The third seed's calls had never been sent, and such calls are no longer in doubt (`UntriedCallsTest`). A backlog of calls that were sent is still [open](expiry-behind-a-backlog.md), and could fail a seed in the same way.
