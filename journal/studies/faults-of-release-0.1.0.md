# Showing that a regression test fails on release 0.1.0

## Problem

Each fault that was found in release 0.1.0 got a test. Many of those call code that the release lacks, so nothing showed that they would have caught it.
A test that uses only the binary can be run against the release:

```sh
go test ./test/e2e -run TestRebootWhileAPeerIsDown -binary /path/to/plimsoll-0.1.0
```

The fault suite needs a release binary with the tag `faults`, and a wrapper that drops `--memory-limit`.

## Run against the release

Each passes on the current build. One run each.

| Fault | Test | On 0.1.0 |
|---|---|---|
| 1,800 republishes behind a gap | `TestLargeInput/RepublishesBehindAGap` | Nodes are killed at 3 GiB, also with `GOMEMLIMIT` |
| A snapshot of 6M pods | `TestLargeInput/HugeSnapshot` | Nodes are killed at 3 GiB. With `GOMEMLIMIT=3GiB` it passes, at 2,987 MiB; this build took 1,515. |
| 20,000 alerts with long names | `TestLargeInput/AlertsWithLongNames` | Nodes are killed at 3 GiB, also with `GOMEMLIMIT` |
| A storm delays another cluster | `TestLargeInput/AlertStorm` | Its p99 is 39.5 s; 0.3 s on this build |
| A paused follower among 4,000 clusters | `TestManyClusters` | It catches up in 21 s, against a limit of 20 s; this build in 0.6 s |
| A truncated table of a running node | `LiveDamage` | The node that gets it never becomes ready |
| A slow clock revives an exception | `TestSlowClockRevivesNoExceptionWhileANodeIsDown` | `safe` |
| A node missed a replacement | `TestNodeThatMissedAReplacementServesWithTheNewMember` | No quorum for 60 s |
| Two nodes return empty | `TestCellWaitsWhenBothCopiesOfAnAcknowledgedActionAreLost` | The cell serves without the acknowledged actions |
| A move with an open gap | `TestMovedClusterWithAnOpenGapIsNeverCurrent` | `current` |
| Successive gaps and snapshots | `TestActionBehindManyGapsAndSnapshotsGetsAVerdictInTwoTimeouts` | No verdict in 60 timeouts |
| 70 stalled readers | `TestStalledReadersOfTheFeedBlockNoQuery` | 429 |
| The console for an unknown cluster | `TestConsoleDoesNotCallAnUnknownClusterFreeOfIncidents` | Its incidents are "None" |
| `scan --config` | `TestScanAppliesTheExceptionsOfItsConfiguration` | The excepted finding makes it exit with 1 |
| `Retry-After` of a webhook | `TestWebhookGetsNoRequestDuringItsRetryAfter` | It is called again within a second |
| Certificates expire unannounced | `TestMetricsHaveTheExpiryOfTheCertificate` | No metric |

These failed there for their own reason in an earlier series, all in `test/e2e`:

| Subject | Tests |
|---|---|
| Replication and reads | `TestConfigurationThatFailedOverDoesNotApplyWhenItsNodeResumes`, `TestRebootWhileAPeerIsDown`, `TestCommandsFailOnANodeThatCannotProveItsAnswerComplete`, `TestRestartWithoutQuorumReportsTheLastCheckedVersion`, `TestCellOfOneRefusesToRestartWithPeers` |
| Cost | `TestNoInputHasQuadraticCost`: over 60 s for each input, against at most 7 s |
| Pages | `TestStopAndReturnOfTheLeaderRepeatNoWebhook`, `TestSecondBreachOfOneSchedulerPages`, `TestNewEpochKeepsItsIncidentAndPagesForANewConflict`, `TestFindingsOfAClusterIncludeItsNewEpoch`, `TestOvercommitmentInTheFirstSnapshotPages`, `TestViolationPagesWhenItsExceptionExpires`, `TestAlertIsFoundForEachOfNineTenants`, `TestRetiredClusterSendsNoPage`, `TestNewWebhookURLGetsNoResolutionWithoutTheOpening`, `TestLostWindowMetricCountsPastTheListedWindows` |
| Input | `TestConfigurationMeansWhatItSaysOrIsRefused`, `TestNodeReadsUnusualInputOrNamesTheCause`, `TestCompressedStandardInputIsRead`, `TestUnwritableDataDirectoryIsNamedAsTheCause` |
| The machine | `TestIdleConnectionsLeaveDescriptorsForCheckpoints`, `TestEmptyTokenFileRevokesNoToken` |

Two first attempts passed on the release. The move showed `current` only while heartbeats arrived during it. And 4,000 clusters caught up in 12.8 s when 20 shared each request, which makes fewer cuts.

## Not shown on the release

| Fault | Test | Why not |
|---|---|---|
| A million conditions | `TestLargeInput/MillionConditions` | It fails there, but on the flag `findings --limit` |
| Pages after a restore | `TestRestoredCellPagesAgainAndResolvesWhatOpenedAfterTheBackup` | It fails there earlier, because a second breach does not page |
| A leader's slow clock loses pages | `TestRequestsCarryTheCellTime` | A test with an injected clock passed on the release, and was dropped. Its sender reads the system clock, which the injection does not change. |
| A damaged manifest of a running node | `LiveDamage` | The scenario fails there at its first damage |
| Moves during a drain, or stuck after the adoption | `TestMoveDuringADrainKeepsOneIncident`, `TestGapOutlastsAMoveThatIsStuckAfterTheAdoption` | They hold a step of the move from inside |
| A gap while a node is short of disk | `TestGapTimesOutWhileOneNodeIsShortOfDisk` | It replaces the node's disk |
| A diverged leader | `TestResultOfADivergentLeaderIsDisputed` | It changes a result |
| An export differs from the cell | `TestSnapshotAfterLostGapIsEvaluatedBeforeActionThatForks` | It builds the log itself |
| Retired epochs keep their memory | `TestEpochsShareOneLedgerWhichDeletionFrees` | The release has no measure of a ledger, and no deletion |
| Ctrl-C during a slow action | `TestCancellationDoesNotWaitForRunningStep` | This build has no slow action. Run directly, the release still ran 20 s after SIGINT, and this build 0.1 s. |
| A retry storm, and a panic in it | `TestStallOfAllNodesReusesConnections`, `TestResetDuringARefusedBodyCausesNoPanic` | They test the client and a handler in process |
| Alertmanager's clock, a removed receiver, dropped alerts | `TestAlertsEndAlthoughTheCellsClockIsAhead`, `TestAlertsOfRemovedReceiverEnd`, `TestAlertsThatExpireUndeliveredAreCountedAndReported` | They run the sender in process |
| An older verdict table | `TestMissingBlockIsAnErrorAndStopsTheStore` | It removes a key of the store |
