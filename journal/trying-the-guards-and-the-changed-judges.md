# Trying the guards' fixes, and the judges that their authors changed

An independent tester read ten tests and judges against c623e1b5, and then tried the newest fixes to the guards on three real nodes.

## The judges

These verdicts come from reading. No judge was run on a build with a planted bug.

| judge | was the old one wrong? | is the new one as strict as the promise? |
|---|---|---|
| `DateAudit` | No. The manual said that a date which the clocks left out is refused. No system can do so after an outage, and the manual now [says that](bugs/clocks-set-forward-in-an-outage.md) | **No.** `wasLikeAnOutage` never checks that all nodes were down, or that the date was left out. It is enough that most clocks were each over 1,000 s slow at some time, and that one shard's last stamp is as old. So it also excuses a correction that running nodes saw |
| `RestoreAudit` | In part: it allowed a lone slow clock its whole error, and a lone clock that was a little fast nothing. The manual allows either a second | Yes for three nodes. As before, two slow clocks of five get their whole error. It takes the product's word that a stamp is in doubt, but `DateAudit` still judges every date that is given |
| `BackupSimulation.awaitTrueDates` | Yes. It demanded a date that the retention may have removed | Yes. `askFor` still judges removals, though not in this last wait |
| `DeployOrdersIT` | Yes. It counted loads in system properties, which now go with their load | Yes. The counts are the same, in folders |
| `ProcessWideTest` | Its probe of the shutdown hook would have gone blind for the same reason | Yes, and a case that was expected to fail now must pass |
| `moments.py` | No | Stricter: two more checks |
| the spinning authenticator | Too kind | Stricter: new tokens, and 70 calls that nothing can stop |
| `UncontainedTest` | Its stop replaced the main load, as a node's no longer does | Yes, with one more assertion. The rig models the side load, so only real nodes prove it |
| `RetainedHeapTest` | Too kind: its own histogram hid 300 kB | Stricter: the same bounds, and three more uses |
| `NameCacheTest` | No | Yes. It passes `--add-opens` itself, so it would not notice if the jar's manifest lost that |

## Finds

| find | with it | 2d95dd09 | now |
|---|---|---|---|
| [A refresh of keys fails, and keeps the old ones](../faults/outside/mended/a-failed-refresh-of-keys-stops-every-node.py). The repeat of the call succeeded, which spoiled the load, and `define` failed for the same reason as the refresh | 13 of 354 requests served, and all three nodes halted | 1,116 of 1,162, and none halted | Mended |
| [A lockout after five wrong passwords](../faults/outside/mended/a-repeated-throw-undoes-a-lockout.py). Each guess counted twice, and the fifth count brought a reload | It never locked, and a used ticket was admitted | It locks | Mended |
| [A removed admin token, after any change in its folder](../faults/outside/mended/a-removed-admin-token-comes-back.py) | 401, and then 200 | Not run | Mended |
| [The same if nobody asked meanwhile, and a replaced token during the next rewrite](../faults/outside/mended/an-admin-token-that-left-unseen-comes-back.py). The file is read only when somebody asks | 200, for up to 30 s. After one request in between, 401 | Not run | [Mended](bugs/an-admin-token-that-left-unseen-came-back.md) |

The first two came from [making a call that throws once more](bugs/a-throw-admitted-revoked-tokens.md), which was taken out again.

Rechecks held in one run. Of 300 watches, the 200 whose token was revoked or began to throw were closed with 1008 within 42 s. The other 100 stayed open, half of them through a pause of 15 s.

## Leads that were not tried

- A stop or an overflow while `define` cannot succeed, as when its file or service is away, should still halt the node after a minute.
- A job that empties `admin.token` more often than every 30 s should keep the old token in force.
- A pause of over 20 s should close sound watches with 1008, which a client may take for a revocation.
- Accepting in floods, the resource policy, IPv6 networks and the side load were only read.
