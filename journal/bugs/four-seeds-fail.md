# Four seeds of the simulator fail

**Open, and no mend has been tried.** At 124aef8, three of the 100,000 seeds from 27100001 failed, and one of the 3,000 from 27020001 with `--losses`. Each is a wait that lasts too long.
None lost a write. We have read only the end of each trace, so the causes below are guesses.

| seed | what broke | what the trace shows |
|---|---|---|
| 27143723 | `HOLDS_EXPIRE_ON_TIME` | A hold whose charge is never answered took over a second to expire. Its charge was sent again 220 ms before the verdict, so its timer may have waited for that attempt ([001](001-approved-hold-expires.md)) |
| 27157169 | `SERVICE_GOES_ON` | One show gave only 503s, through its owner too, while a follower had no link to the owner |
| 27161381 | `SERVICE_GOES_ON` | One show gave only 429s while the coordinator was down and its old calls were going out, as [behind a backlog](expiry-behind-a-backlog.md) |
| 27022191, with `--losses` | `PROGRESS` | An emptied replica was still receiving its snapshot when the time ran out, as in [054](054-snapshot-starts-over.md) |

**The test** is `faults/outside/open/four-seeds-fail.py`. Any change can shift the draws, so trace them at 124aef8, and turn each into a story.
