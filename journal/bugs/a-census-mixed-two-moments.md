# A census called a served shard unserved

**Found by** `GreyFailureIT.aNodeThatCannotReachTheOwnerServesThroughAVoterThatCan`, which failed once in a whole run of the tests at a52e3ee6. That run's logs were not kept.

**How it showed.** With one link cut, `GET /cluster` counted a shard as unserved. We staged the test 24 times on one cluster, and saw it once more. The balancer had handed another shard over in 5 ms, 0.9 s after its owner had answered the census.

**Cause.** A census waits a second for a silent node. It then judged the answers from the start of that second by the records from its end, and found no owner in the newest epoch.

**Fix.** `Census` takes its records before it asks, so no answer is older than they are. It costs one list of references for each census. A census that falls into the handover itself still finds no owner, which is then true.

**Test.** `CensusTest.aHandoverAfterTheOwnersReportDoesNotMakeItsShardLookUnserved`. `GreyFailureIT` is unchanged.
