# Placement by machine

With three machines of four nodes and no `--zone`, 144 of 192 shards get a majority on one machine. This design comes from reading f19c17e4. None of it is built or tested.

- **Probably no format 8 or link 12.** `Member.zone` is free text in `Member.read/write`; the checks I found are `Applicant.checkName`, in `Applicant` and `NodeCommand`. Store `zone/machine` there. A text with no slash is a node of the last release: count it as a machine of its own.
- **Trap in that:** an old balancer or repair takes each `zone/machine` for a zone, so in mid-upgrade it may put two copies in one real zone, and an old node's `status` may say `crowded_in_a_zone`. The balancer is the first available node by name. Test it in `RollingUpgradeIT` with zones, or carry the machine apart, behind format 8.
- Add `--machine`, defaulting to the host name (made to fit `checkName`). Containers have host names of their own, so they need it set, or a better default.
- **One rule:** a seat's crowding is the pair (staying copies in its zone, staying copies on its machine), compared in that order. It replaces `inZoneOf` in `Replacements` and `Draft`. `ReplicaMoves.spread` groups receivers by machine, not zone. `Copysets.nextCopyset` needs a cap for each machine beside `seatsPerZoneMax`; the two caps may not both be satisfiable, so the machine's must be a first sort key, not a filter.
- Compare machines within a zone: `holdfast cluster --zones` and `bench/fleet.py` run several zones on one host.
- **Existing clusters need no migration.** `Registry` rewrites the member at each start, the changed roster wakes `Balancer`, and `spread` runs after ten calm rounds. `DiskReporter` and `ScratchCoordinator` also build a `Member` from the zone.
- **status:** the warning cannot be a `Trouble`. `ClusterHealth.of` sums diagnoses into `underReplicatedShards`, and any trouble makes `StatusCommand` exit with 3 or 5. Use a field of its own (absent in an old node's answer), and carry it through `withMismatches` and `SteadyHealth`. `ShardHealth.whyCrowded` fires only if a spare is up in another zone, which is why a dead zone gives "full strength". It must go on comparing the zone part only.
- Tests that construct `ClusterHealth`: AdminPortTest, BackupCommandTest, DrainCommandTest, FakeAdminPort, SteadyHealthTest. AcceptLossCommandTest has its JSON. ConsoleIT and SecurityIT match "at full strength".
- **Gauge:** in `ShardMonitor`, which needs the roster. **Alert:** after HoldfastShardsShortOfACopy in `deploy/alerts.yml` and `docs/runbook.md`. ConsoleIT refers to alerts.yml.
- Docs: docs/running.md:35, docs/protocol.md:72, faults/promises.md:72. Simulator: `world/Cluster.java:65` deals out zones, and should deal machines too.
- Tests to write: three machines of four nodes in CopysetsTest and ReplacementsTest; in BalancingTest, found with plain zones and settle with machines; a dead zone and one machine in ClusterHealthTest.
