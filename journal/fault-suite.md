# The fault suite

## Problem

The simulation runs the node code, but not real sockets, disks, schedulers, TLS or the Go client, and not at full load. The
promises needed a check that sees only what clients see. The suite was written from the specification before a cell could run.
Its limits and workloads were committed before its first run, and none has changed since. The steps that were
corrected are [listed below](#mistakes-in-the-suite).

## Design

| Decision | Alternative | Why |
|---|---|---|
| Record first, check afterwards | Assert inside each scenario | Every promise is checked under every fault. The checker has its own tests, on 23 defective histories, and the same code serves on separate machines. |
| One source for each cluster: a batch every 10 ms, 8 in flight | One sender for the fleet | That is how agents behave. It makes thousands of requests a second, which exposed the hedging bug below. It also costs CPU: a cell of 3 with its recorder needs 5 to 8 vCPUs. |
| A source never repeats an acknowledged request | Send everything twice | A repeat would repair a lost acknowledged action. |
| 20 times the reference fleet's bug rate | The preset's rate | About 1,250 alerts in each 10 s window instead of 80, so p99 means something. |
| An alert has arrived when every healthy node and a failover client have delivered it | First delivery anywhere | A reader cannot know which node is fastest. |
| A status is compared with acknowledgements before its request, and with actions sent before its reply | One timestamp | A slow request can then never cause a false failure. None occurred, even with a run queue of 200. |
| Power loss undoes unsynced writes, creations and renames from an undo log, after syncs have hung for 100 ms | SIGKILL | SIGKILL keeps the page cache. A sync takes 0.5 ms, so without the hang there is almost nothing to lose. |

The injected power loss keeps removals, and tears no write. The simulation covers both.

## Can it fail?

`TestBrokenBuildsAreDetected` applies each defect with `go build -overlay`, at a fifth of the load.

| Defect | Scenario | What the checker reported |
|---|---|---|
| Acknowledge before the sync has finished | `CellPowerCut` | Acknowledged actions without a verdict; one delivered alert gone from the feed; 146 false statuses |
| Evaluate a cut in arrival order | Kill | 25,359 alerts instead of 778 |
| No compare-and-set on results | Kill | Alerts repeated under a second `seq` |
| No recovery | `LostDiskWithLaggingPeers` | Acknowledged actions without a verdict; 54 delivered alerts gone; 135 false statuses |
| Status from stale state | `QuorumLoss` | 1,929 false `current` |

Two first attempts failed the suite for the wrong reason. Reordering the evaluated actions also reordered the result, which its
decoder refused. Removing the compare-and-set together with a new leader's wait for earlier terms made the leader panic. A correct leader
proposes no result twice, so that build now also repeats each proposal. These runs were on 8d895e3 and d156e95. The first
defect was later adapted to a change of the log writer. All five were detected again on 3ff5877.

## Bugs found

No run of a correct build has shown a lost, wrong or changed verdict, a missing or repeated alert, or a false `current` or `clear`.
All findings are about time. The model tests found [one panic](studies/trace-tests.md).

| Finding | Before | Cause and fix | After |
|---|---|---|---|
| Late alerts through one node's failure on separate machines, although elections took 0.4 s | Up to 7.8 s with 3 nodes and 4.2 s with 5; 15.2 s with two of five down | The client hedged every request to every node during an election. It now has a [hedge budget](client.md). | Up to 1.3 s (once 3.1 s) and 1.4 s; 0.5 s |
| Catch-up on separate machines | 64 to 70 s with the old disk, 31 to 37 s empty | A node loaded its own checkpoint first, and then fetched a stale one. See [catch-up](catch-up.md). | 12 to 13 s, and 10 to 15 s |
| Restart of the whole cell there | Ready after 18 to 28 s | The same changes | 9 to 12 s |
| When a 30-minute gap filled, all other clusters got 429 | Not drained after 120 s | Each cut took 131,072 waiting actions. It now takes 8,192. See [cuts](cut-pipeline.md). | Other clusters keep up. The drain took just over 120 s on contended cores, and 35 s with faster codecs and ledgers. |
| After a stall, clusters on other logs are delayed | p99 71 and 100.3 ms, against a limit of 100 | The backlog shared their cuts. Cuts now grow gradually. | p99 75 to 222 ms; [38 to 40 ms](cut-pipeline.md#other-clusters-when-a-stalled-log-resumes) with less CPU for each action |
| A returning node delays the others | p99 255 to 312 ms | [A stale checkpoint, and three other causes](catch-up.md#a-stale-checkpoint-again) | 52 to 74 ms |

Other changes landed between the two runs on separate machines (4 tenant logs instead of 8, batches in phase), so the gains
there cannot be attributed to one fix each. In the first run, the cell of 3 was still receiving the end of its backlog when the
old disk returned.

## Mistakes in the suite

- **Too many cells on one machine.** We guessed 3 vCPUs for a cell. With four cells on 20 vCPUs the median latency without any
  fault was 200 to 600 ms, against 35 ms alone, and `Kill-5`, `TwoOfFiveDown`, `LostDisk-3`, `StalledShard-3` and `AlertStorm-3`
  missed their limits, with alerts up to 5.3 s late. Two 30-minute random runs ended after 5 minutes, on cores with a run queue over 100,
  because the cell could not take the load at all. Those runs count for safety only. `make test-faults` runs one cell at a time.
- **Windows that touched the next fault.** An alert due at the end of one window was delayed by the next fault, and so a catch-up was
  charged 8 s of the power cut after it. A reader that was still working off 70,000 alerts from a restarted node was counted as
  healthy (12.9 s). The next fault now waits 0.5 s longer, and for the readers.
- **A restored backup was required to be a prefix of the original feed.** That failed once. Alerts that were evaluated but not
  committed at the time of the backup are raised again, so they may now differ in `seq` and `raised_at`, and in nothing else. The failing
  run did not record the difference, so this cause is inferred from the checkpoint format.
- **The replacement of a dead node removed it first.** The cell refuses to go below 3 voters, as documented.

- **The recorder's garbage collection** took every core for 0.3 to 1.8 s, every 7 to 28 s, in the process that also forwards the peer
  traffic. It now collects before a measurement, and less often. That call blocked at first, which lengthened two waits by
  its duration, also in the results below. It now runs during those waits.
- **A lost window had to appear together with its snapshot.** The first full-size run of that step showed it some 50 ms earlier, while the
  chain gave `unchecked` to the actions in it. The contract allows that, and the checker now does.
- **Too many cells, again.** Three cells with TLS on the 32 vCPUs had a median of up to 268 ms around harmless faults. We stopped the third after
  7 minutes and four passed scenarios. The `RandomFaults` run next to it (c20810f) failed in those minutes, with one alert after 2.6 s during a pause of 30 s,
  of which 1.6 s passed in the source. Its latest alert afterwards took 1.07 s. It was run once more, on the final code with one other cell.

These changes were [reviewed independently](studies/separate-machine-faults.md#review-of-the-changes-to-the-suite).

## Results

One run of each scenario on the product code of d2011fc at 30,000 actions/s, with TLS and webhooks, on an AMD EPYC machine with 32 vCPUs. Two cells ran
at a time, and `StalledShard` and `TestCatchUp` alone. Times are in ms.

| Scenario | Result | p99/maximum in the 10 s around each fault, in order | Maximum until healthy again |
|---|---|---|---|
| `AlertStorm-3` | pass | 613/777, 435/547 | 777 |
| `AlertStorm-5` | pass | 689/1015, 338/423 | 1015 |
| `BackupAndRestore-3` | pass | 55/125 | 125 |
| `BackupAndRestore-5` | pass | 104/145 | 145 |
| `CellPowerCut-3` | pass |  |  |
| `CellPowerCut-5` | pass |  |  |
| `ClockJumps-3` | pass | 89/117, 50/68, 44/65, 48/68, 47/63, 50/66 | 117 |
| `ClockJumps-5` | pass | 107/158, 51/70, 54/63, 55/75, 68/92, 67/127 | 249 |
| `FlippedBits-3` | pass | 370/418, 270/342, 283/382, 386/476 | 476 |
| `FlippedBits-5` | pass | 342/419, 284/394, 257/370, 284/366 | 419 |
| `FullDisk-3` | pass | 531/596, 455/649 | 649 |
| `FullDisk-5` | pass | 122/166, 330/521 | 521 |
| `HungDisk-3` | pass | 96/114, 352/538 | 538 |
| `HungDisk-5` | pass | 141/193, 476/583 | 583 |
| `Kill-3` | pass | 289/383, 283/367, 233/379 | 383 |
| `Kill-5` | pass | 325/434, 112/375, 330/371 | 434 |
| `LongPause-3` | pass | 306/375, 311/380, 262/372 | 380 |
| `LongPause-5` | pass | 329/394, 209/377, 294/373 | 394 |
| `LostDisk-3` | pass | 376/476, 324/378, 334/429, 323/414 | 476 |
| `LostDisk-5` | pass | 168/424, 353/393, 114/376, 309/368 | 424 |
| `LostDiskWithLaggingPeers-3` | pass |  |  |
| `LostDiskWithLaggingPeers-5` | pass |  |  |
| `LostHistory-3` | pass |  |  |
| `LostHistory-5` | pass |  |  |
| `Membership-3` | pass | 63/77, 84/126, 504/626, 55/108, 47/70, 268/333, 45/57, 324/407 | 626 |
| `OneWayPartition-3` | pass | 306/390, 417/541, 376/572, 315/474 | 572 |
| `OneWayPartition-5` | pass | 219/431, 496/580, 208/322, 253/388 | 580 |
| `Overload-3` | pass |  |  |
| `Overload-5` | pass |  |  |
| `PowerLoss-3` | pass | 500/552, 231/353, 274/394 | 552 |
| `PowerLoss-5` | pass | 390/441, 266/382, 276/380 | 441 |
| `QuorumLoss-3` | pass |  |  |
| `QuorumLoss-5` | pass |  |  |
| `RollingRestart-3` | pass | 93/127 | 127 |
| `RollingRestart-5` | pass | 133/175 | 175 |
| `ShortPause-3` | pass | 318/413, 331/435, 344/405 | 435 |
| `ShortPause-5` | pass | 359/468, 180/419, 432/502 | 502 |
| `SlowDisk-3` | pass | 111/156, 53/71, 49/61, 442/569 | 569 |
| `SlowDisk-5` | pass | 120/148, 66/85, 55/69, 514/639 | 639 |
| `StalledShard-3` | **fail** | 2011/2049, 139/213, 1945/2062, 118/227 | 2062 |
| `StalledShard-5` | **fail** | 2102/2137, 118/183, 2007/2069, 112/135 | 2137 |
| `SymmetricPartition-3` | pass | 442/526, 287/388, 404/467 | 526 |
| `SymmetricPartition-5` | pass | 344/425, 99/361, 389/489 | 489 |
| `TwoOfFiveDown-5` | pass | 470/560, 309/394, 298/380, 293/376 | 560 |
| `UnstablePartition-3` | pass | 283/501, 493/565, 349/421, 334/416 | 565 |
| `UnstablePartition-5` | pass | 497/678, 479/548, 222/403, 329/465 | 678 |

| Test | Result |
|---|---|
| `RandomFaults` | Passes: 56M actions, latest alert 1,124 ms. The node that was never restarted had medians of 1,283, 1,347 and 1,367 MiB in the three thirds, and at most 2,392 MiB on disk. |
| `OpenGap` | Passes: drained in 25.5 s, during which the other clusters had a p99 of 216 ms |
| `TestCatchUp` | Passes: ready after 9.2 to 9.9 s, with a p99 on the others of 44 to 48 ms. It was about 5 s before the [lower catch-up rate](catch-up-latency.md). |
| `TestBrokenBuildsAreDetected` | All five are caught |

### The failure of `StalledShard`

Its histories were correct, but the other clusters' p99 exceeded 100 ms. It started within a minute of half an hour of full load on the machine, whose steal time we did
not record. To tell a regression from the host, a second machine ran 10aa813 and this code alternately. Its host reports how long the vCPUs waited.

| Build | vCPU wait, s | Highest p99 of the other clusters | Latest alert | Result |
|---|---|---|---|---|
| New | 3 | 49 | 2,036 | pass |
| Old | 71 | 74 | 2,066 | pass |
| New | 127 | 110 | 2,059 | **fail** with 5 nodes |
| Old | 319 | 110 | 2,094 | **fail** with 5 nodes |
| New | 949 | 420 | 2,409 | **fail** with 5 nodes |
| Old | 1,508 | 2,136 | 3,965 | **fail** |

The latency follows the wait, not the build, so we changed nothing. Three more runs on the first machine, a count fixed beforehand, had 1.3 to 2.4% of steal time and
passed, with a highest p99 of 53, 83 and 71 ms. The cause of the first failure is inferred, not measured.

## Results on f716e8f

One run of each scenario on f716e8f at 30,000 actions/s, with TLS and webhooks, on an AMD EPYC machine with 32 vCPUs. Two cells ran at a time, and
`StalledShard` alone. Times are in ms.

| Scenario | Result | p99/maximum in the 10 s around each fault, in order | Maximum until healthy again |
|---|---|---|---|
| `AlertStorm-3` | pass | 340/450, 326/414 | 450 |
| `AlertStorm-5` | pass | 148/374, 319/414 | 414 |
| `BackupAndRestore-3` | pass | 44/85 | 85 |
| `BackupAndRestore-5` | pass | 100/149 | 149 |
| `CellPowerCut-3` | pass |  |  |
| `CellPowerCut-5` | pass |  |  |
| `ClockJumps-3` | pass | 36/48, 38/43, 37/44, 38/43, 37/41, 45/80 | 80 |
| `ClockJumps-5` | pass | 42/52, 43/55, 42/57, 42/60, 75/94, 48/63 | 94 |
| `FlippedBits-3` | pass | 376/439, 302/367, 250/355, 289/337 | 439 |
| `FlippedBits-5` | pass | 303/367, 252/371, 229/357, 271/365 | 371 |
| `FullDisk-3` | pass | 84/111, 513/577 | 577 |
| `FullDisk-5` | pass | 45/64, 386/504 | 504 |
| `HungDisk-3` | pass | 42/54, 478/563 | 563 |
| `HungDisk-5` | pass | 40/60, 387/503 | 503 |
| `Kill-3` | pass | 236/331, 305/368, 234/338 | 368 |
| `Kill-5` | pass | 249/347, 178/353, 310/382 | 382 |
| `LongPause-3` | pass | 240/325, 325/393, 315/387 | 393 |
| `LongPause-5` | pass | 243/333, 223/334, 193/388 | 388 |
| `LostDisk-3` | pass | 243/363, 330/358, 277/360, 255/359 | 363 |
| `LostDisk-5` | pass | 288/412, 364/430, 207/353, 275/364 | 430 |
| `LostDiskWithLaggingPeers-3` | pass |  |  |
| `LostDiskWithLaggingPeers-5` | pass |  |  |
| `LostHistory-3` | pass |  |  |
| `LostHistory-5` | pass |  |  |
| `Membership-3` | pass | 43/57, 42/49, 388/461, 229/350, 41/71, 240/368, 39/57, 267/364 | 461 |
| `OneWayPartition-3` | pass | 256/335, 455/564, 314/388, 326/484 | 564 |
| `OneWayPartition-5` | pass | 44/312, 357/473, 191/351, 274/368 | 473 |
| `Overload-3` | pass |  |  |
| `Overload-5` | pass |  |  |
| `PowerLoss-3` | pass | 300/365, 258/349, 308/375 | 375 |
| `PowerLoss-5` | pass | 368/419, 188/364, 170/336 | 419 |
| `QuorumLoss-3` | pass |  |  |
| `QuorumLoss-5` | pass |  |  |
| `RollingRestart-3` | pass | 44/89 | 89 |
| `RollingRestart-5` | pass | 78/109 | 234 |
| `ShortPause-3` | pass | 233/320, 237/367, 305/371 | 371 |
| `ShortPause-5` | pass | 259/341, 87/350, 300/373 | 373 |
| `SlowDisk-3` | pass | 59/73, 61/80, 42/51, 500/607 | 607 |
| `SlowDisk-5` | pass | 46/63, 54/71, 39/56, 487/608 | 608 |
| `StalledShard-3` | pass | 1939/2004, 39/45, 1960/2032, 38/49 | 2032 |
| `StalledShard-5` | pass | 1948/2004, 40/47, 1943/2022, 39/53 | 2022 |
| `SymmetricPartition-3` | pass | 256/344, 271/365, 436/546 | 546 |
| `SymmetricPartition-5` | pass | 302/391, 126/367, 402/511 | 511 |
| `TwoOfFiveDown-5` | pass | 354/425, 322/466, 501/614, 732/834 | 834 |
| `UnstablePartition-3` | pass | 224/334, 481/566, 388/442, 288/415 | 566 |
| `UnstablePartition-5` | pass | 167/307, 459/533, 319/422, 309/438 | 533 |

| Test | Commit | Result |
|---|---|---|
| `RandomFaults` | f716e8f | Passes: 142 faults and 56M actions, latest alert 810 ms. The node that was never restarted had medians of 1,225, 1,336 and 1,352 MiB in the three thirds, and at most 2,525 MiB on disk. |
| `OpenGap` | c20810f | Passes: drained in 35 s, during which the other clusters had a p50 of 187 ms and a p99 of 386. Memory grew by 17% at most, and the disk to 3,041 MiB. |
| `TestCatchUp`, alone | f716e8f | Passes: ready after 4.8 to 5.5 s, with a p99 on the others of 37 to 39 ms |
| `TestCatchUp`, alone | c20810f | Passes: ready after 7.1 to 7.5 s, with a p99 on the others of 74 and 52 ms (3 nodes), and 57 and 57 ms (5 nodes) |
| `StalledShard`, alone | c20810f | Passes, with a p99 in the other clusters of 66 and 60 ms (3 nodes), and 93 and 80 ms (5 nodes) |

## Earlier results

### One machine

This was then the newest run of each scenario at 30,000 actions/s, on an AMD EPYC machine with 32 vCPUs that ran up to three other cells at
the same time. There was no time to repeat the whole suite on one commit. The node's code is the same in e67d01c, 2da8385 and 4dc98d4. "TLS" runs
from d156e95 on also had webhooks. Times are in ms.

| Scenario | Result | Commit | p99/maximum in the 10 s around each fault, in order | Maximum until healthy again |
|---|---|---|---|---|
| `Kill-3` | pass | 29a4c4c TLS | 249/361, 283/365, 420/510 | 510 |
| `Kill-5` | pass | e67d01c TLS | 433/480, 555/791, 507/569 | 904 |
| `ShortPause-3` | pass | ae08653 | 369/434, 348/429, 307/481 | 481 |
| `ShortPause-5` | pass | e67d01c TLS | 262/369, 186/367, 345/412 | 412 |
| `LongPause-3` | pass | 353a7e0 TLS | 490/608, 686/802, 331/416 | 802 |
| `LongPause-5` | pass | e67d01c TLS | 280/352, 260/361, 330/377 | 377 |
| `PowerLoss-3` | pass | 353a7e0 TLS | 445/524, 335/446, 557/658 | 658 |
| `PowerLoss-5` | pass | e67d01c TLS | 343/404, 186/349, 390/415 | 415 |
| `SymmetricPartition-3` | pass | 29a4c4c TLS | 228/386, 438/547, 527/726 | 726 |
| `SymmetricPartition-5` | pass | e67d01c TLS | 252/371, 163/379, 441/541 | 541 |
| `OneWayPartition-3` | pass | ae08653 | 333/421, 381/472, 553/647, 475/679 | 679 |
| `OneWayPartition-5` | pass | e67d01c TLS | 141/365, 417/558, 242/368, 377/424 | 558 |
| `UnstablePartition-3` | pass | ae08653 | 709/1023, 600/869, 386/501, 260/361 | 1023 |
| `UnstablePartition-5` | pass | e67d01c TLS | 946/1115, 1117/1182, 576/707, 643/676 | 1182 |
| `HungDisk-3` | pass | ae08653 | 1510/1877, 851/935 | 1877 |
| `HungDisk-5` | pass | e67d01c TLS | 384/447, 552/649 | 649 |
| `SlowDisk-3` | pass | ae08653 | 300/322, 145/161, 430/502, 1340/1627 | 1627 |
| `SlowDisk-5` | pass | 353a7e0 TLS | 352/440, 264/291, 312/379, 484/566 | 566 |
| `FullDisk-3` | pass | 4dc98d4 TLS | 77/94, 365/515 | 515 |
| `FullDisk-5` | pass | 353a7e0 TLS | 293/345, 391/572 | 572 |
| `LostDisk-3` | pass | 4dc98d4 TLS | 367/430, 330/387, 318/355, 310/376 | 430 |
| `LostDisk-5` | pass | 353a7e0 TLS | 473/553, 714/957, 798/953, 654/755 | 1050 |
| `LostDiskWithLaggingPeers-3` | pass | 353a7e0 TLS |  |  |
| `LostDiskWithLaggingPeers-5` | pass | e67d01c TLS |  |  |
| `FlippedBits-3` | pass | cd3be3c | 1071/1300, 432/496, 423/490, 620/767 | 1300 |
| `FlippedBits-5` | pass | 353a7e0 TLS | 727/913, 546/628, 653/773, 573/696 | 1337 |
| `ClockJumps-3` | pass | 353a7e0 TLS | 258/336, 188/260, 335/464, 206/252, 230/304, 286/352 | 464 |
| `ClockJumps-5` | pass | 353a7e0 TLS | 419/465, 350/425, 416/515, 403/485, 423/500, 368/436 | 515 |
| `StalledShard-3` | **fail** | 4dc98d4 TLS | 1994/2037, 149/188, 2004/2070, 75/96 | 2070 |
| `StalledShard-5` | **fail** | e67d01c TLS | 2090/2153, 168/202, 2035/2175, 222/258 | 2175 |
| `QuorumLoss-3` | pass | 4dc98d4 TLS |  |  |
| `QuorumLoss-5` | pass | e67d01c TLS |  |  |
| `TwoOfFiveDown-5` | pass | e67d01c TLS | 454/494, 323/410, 242/345, 539/633 | 633 |
| `CellPowerCut-3` | pass | e67d01c TLS |  |  |
| `CellPowerCut-5` | pass | e67d01c TLS |  |  |
| `RollingRestart-3` | pass | cd3be3c | 571/680 | 1402 |
| `RollingRestart-5` | pass | e67d01c TLS | 239/275 | 275 |
| `AlertStorm-3` | **fail** | 353a7e0 TLS | 784/910, 769/875 | 2745 |
| `AlertStorm-5` | **fail** | e67d01c TLS | 1495/1872, 2098/2484 | 2770 |
| `LostHistory-3` | pass | cd3be3c |  |  |
| `LostHistory-5` | **fail** | e67d01c TLS |  |  |
| `Overload-3` | pass | 353a7e0 TLS |  |  |
| `Overload-5` | pass | e67d01c TLS |  |  |
| `Membership-3` | pass | d156e95 TLS | 341/448, 516/590, 511/541, 461/637, 184/224, 344/409, 390/610, 659/916 | 1097 |
| `BackupAndRestore-3` | pass | cd3be3c | 502/549 | 549 |
| `BackupAndRestore-5` | pass | e67d01c TLS | 498/610 | 610 |

| Failure | What is known |
|---|---|
| `StalledShard` | Every second pair above is for the clusters that do not use the log. Their p99 is 75 to 222 ms against a limit of 100. The stalled clusters meet their 2.3 s. |
| `AlertStorm` | With 3,000 alerts/s, each also pushed to a webhook, the latest alert took 2.8 s against 1.5 s. p99 stayed under 2.5 s. The cause is not established; the recorder's own readers may be part of it. |
| `LostHistory-5` | On 10 vCPUs, the busiest source still had a backlog 2 minutes after a fault. Once the load stopped, the history was complete and correct. Not investigated. |
| `TestCatchUp` (fa1279f, 2da8385) | Ready after 10.8 s (old disk) and 7.7 s (empty) with 3 nodes, and 18.6 and 14.9 s with 5, having missed 42 to 46 million actions. But p99 on the others was 255 to 312 ms against 100. |
| `RandomFaults` (d2a1e99) | 95 faults and 56 million actions in 30 minutes. The node that was never restarted had a median of 1,304, 1,369 and 1,378 MiB in the three thirds, and at most 2,580 MiB on disk. p99 was under 3 s around every fault, but 13 had an alert later than 1.5 s (at most 3.2 s), all while four cells shared 20 vCPUs. Not repeated. |
| `OpenGap` (8d895e3) | Other clusters had p99 476 ms during the 30 minutes. The 11.5 million waiting actions then took a little over the 120 s that the test allows, and all got the right verdict. The failure skipped the snapshot that ends the second gap, and the memory and disk limits, so those have passed only with a gap of 30 s and a small fleet. |

### Separate machines

Each node and each recorder had its own virtual machine with 4 vCPUs (AMD EPYC), 70 to 85% busy, network tunnels included. The round
trip was set to 2 ms with 1 ms of jitter and 0.1% loss each way; in the last two runs the network's own minimum was 3 ms. All runs used
TLS, and the last two webhooks. Each fault hit a fixed node, whatever it led. Cells show p99/maximum in the 10 s around the fault, and
in parentheses a higher maximum until the node was back.

| Fault | ae08653, 3 nodes | 5 nodes | d156e95, 3 nodes | 5 nodes | 2da8385, 3 nodes | 5 nodes |
|---|---|---|---|---|---|---|
| None, just after the initial state | 241/564 | 1465/1912 | 186/268 | 352/665 | 468/2096 | 171/296 |
| Kill (worst) | 1962/2413 | 2850/3007 | 375/445 (654) | 432/474 (533) | 355/424 (714) | 468/568 |
| Pause of 2 s (worst) | 569/960 | 2153/2240 | 435/565 | 756/939 | 396/439 | 487/715 |
| Pause of 30 s | 581/1213 (1530) | 357/814 (1140) | | | | |
| Partition (worst) | 685/1177 (1334) | 1825/1909 | 491/573 (1001) | 494/581 | 1064/1285 | 382/433 |
| One-way partition | 879/1148 | 493/643 | | | 478/642 | 403/470 |
| Power loss (worst) | 7652/7757 | 4115/4226 | 296/441 | 702/1378 | 354/447 (**3089**) | 415/504 |
| Power loss of two | | 15094/15239 | | 468/539 | | |
| Disk capped at 20 IOPS | 634/733 | 2484/2540 | | | 445/608 | 457/573 |
| Disk capped at 1 MiB/s | 855/1262 | 2649/2855 | | | 285/343 (611) | 192/224 (476) |
| Catch-up, old disk | 1007/1229 (2470) | 234/329 (1015) | 438/512 | 610/753 | | |
| Catch-up, empty disk | 298/350 (584) | 205/280 (333) | 242/291 | 198/304 | | |
| Last `current` after losing quorum | 843 | 805 | | | 839 | 922 |
| Actions checked on every node | 64M | 64M | 50M | 50M | 13M | 13M |

Every run ended with a power cut of the whole cell. The 3,089 ms is an unexplained miss: 13 s after the power loss, one request waited
3.1 s for its acknowledgement. The same cell had a 2.1 s outlier before any fault.

### Two failing scenarios alone on the idle machine

One run each on the final code, to tell the product from the contention:

| Scenario | Result |
|---|---|
| `AlertStorm-3` | Passes, with latest alerts of 480 and 604 ms. Its misses above came with too little CPU. |
| `StalledShard-3` | Still fails, so this miss is the product's. The other clusters have a p99 of 106 and 160 ms, and the stalled ones a latest alert of 2,144 and 2,300.1 ms. |

## The new core on 8-core machines

The suite asks for 32 idle cores. These runs had one 8-core machine for each scenario, shared by the nodes and the recorder, so a missed time limit is inconclusive.
Three results do not depend on that:

- **`OpenGap` fails.** Admission reserves the worst-case growth of waiting actions, so the busiest cluster was refused once they could add 1.9 GiB. The recorder
  sends the missing action behind its refused batches, and the gap was still open 7 minutes after it should have filled. Release 0.1.0 reserved nothing and drained in 35 s.
  One option is to count waiting actions only against the node's total, since one ledger's limit already has a deterministic fallback.
- **`RandomFaults` fails its memory limit:** the node that never restarts grew by 29 to 34% in 30 minutes, against 25%. The cause is not known. That run had the `gpu-cloud` fleet.
- Ports from 16384 on are ephemeral on those machines, and outgoing connections took those of stopped nodes. Tests now reserve lower ports.

On 48c2d38, 44 of the 52 scenarios outside the long runs passed. The other eight:

| Scenario | Failure |
|---|---|
| `StalledShard-5` | The other clusters had a p99 of 148 ms, against 100 ms |
| `CatchUp-3` | The other nodes had a p99 of 381 ms with the old disk and 103 ms with an empty one, against 100 ms |
| `CatchUp-5` | Ready after 20.6 s, against 20 s, and a later wait timed out |
| `AlertStorm-3`, `AlertStorm-5` | The cell did not work off its backlog in time. `AlertStorm-3` passed on 32 cores. |
| `Overload-5` | A final read got 503, because the node had no recent proof of a quorum |
| `LostHistory-5` | The cell was still behind at the timeout and at the final read. Its logs were in terms 56 to 61, so CPU starvation and the 90 ms election timeout are suspected. Not diagnosed. |
| `LiveDamage-3` | The test restores a backup into a second cell, whose pages reach the same webhook |

On 425974b, where the client hedges less, `LostHistory-5` passed twice and `Overload-5` once. `LiveDamage` now allows the restored cell's keys, and only its short form has run since.

## The whole suite on 8-vCPU machines

One run of each scenario on ee5dd2e, without TLS, one cell and its recorder on each of seven AMD EPYC virtual machines. Steal time was at most 6.3%.
A cell of 5 keeps such a machine 70% busy in the mildest scenarios. Times are in ms.

| Scenario | Result | p99/maximum in the 10 s around each fault, in order | Maximum until healthy again |
|---|---|---|---|
| `AlertStorm-3` | pass | 129/181, 202/291 | 316 |
| `AlertStorm-5` | **fail** | 184/232, 875/970 | 4945 |
| `BackupAndRestore-3` | pass | 64/115 | 115 |
| `BackupAndRestore-5` | pass | 62/141 | 141 |
| `CatchUp-3` | pass | 68/96, 74/117 | 139 |
| `CatchUp-5` | **fail** | 268/363, 136/204 | 465 |
| `CellPowerCut-3` | pass |  |  |
| `CellPowerCut-5` | pass |  |  |
| `ClockJumps-3` | pass | 28/36, 29/35, 28/44, 29/48, 28/33, 27/32 | 48 |
| `ClockJumps-5` | pass | 36/43, 49/61, 60/87, 74/99, 82/99, 74/101 | 101 |
| `EveryDiskReplaced-3` | pass |  |  |
| `FlippedBits-3` | pass | 55/130, 85/127, 578/618, 95/153 | 618 |
| `FlippedBits-5` | pass | 75/136, 78/152, 346/427, 479/544 | 544 |
| `FullDisk-3` | pass | 30/81, 33/45 | 81 |
| `FullDisk-5` | pass | 57/97, 44/68 | 97 |
| `GPUCloud-3` | pass | 74/86, 115/152, 107/132, 139/201, 90/115, 133/164 | 201 |
| `GPUCloud-5` | pass | 71/124, 148/229, 168/196, 193/263, 97/113, 270/299 | 299 |
| `GPUCloudLostHistory-3` | pass |  |  |
| `GPUCloudPowerCut-3` | pass |  |  |
| `HungDisk-3` | pass | 28/34, 32/49 | 49 |
| `HungDisk-5` | pass | 51/65, 43/57 | 65 |
| `Kill-3` | pass | 40/52, 60/86, 51/127 | 127 |
| `Kill-5` | pass | 65/85, 76/88, 133/169 | 169 |
| `LiveDamage-3` | pass |  |  |
| `LongPause-3` | pass | 29/45, 129/175, 40/135 | 215 |
| `LongPause-5` | pass | 33/49, 49/70, 108/207 | 379 |
| `LostDisk-3` | pass | 43/56, 81/138, 72/155, 88/143 | 155 |
| `LostDisk-5` | pass | 53/67, 112/139, 105/145, 84/161 | 161 |
| `LostDiskWithLaggingPeers-3` | pass |  |  |
| `LostDiskWithLaggingPeers-5` | pass |  |  |
| `LostHistory-3` | pass |  |  |
| `LostHistory-5` | pass |  |  |
| `Membership-3` | pass | 71/85, 92/131, 226/253, 33/48, 37/49, 77/103, 29/38, 76/136 | 253 |
| `OneWayPartition-3` | pass | 36/55, 59/122, 39/96, 53/132 | 132 |
| `OneWayPartition-5` | pass | 54/73, 70/116, 61/79, 84/166 | 166 |
| `Operator-3` | pass | 39/55, 65/130, 72/135, 132/188, 62/145, 107/162 | 188 |
| `Operator-5` | pass | 101/135, 107/207, 85/110, 159/218, 98/169, 120/163 | 218 |
| `Overload-3` | pass |  |  |
| `Overload-5` | pass |  |  |
| `PowerLoss-3` | pass | 43/54, 39/57, 58/139 | 139 |
| `PowerLoss-5` | pass | 65/82, 68/99, 107/150 | 150 |
| `QuorumLoss-3` | pass |  |  |
| `QuorumLoss-5` | pass |  |  |
| `RollingRestart-3` | pass | 48/83 | 83 |
| `RollingRestart-5` | pass | 113/146 | 159 |
| `RollingUpgrade-3` | pass | 43/62, 50/157, 54/70, 43/61, 52/75 | 157 |
| `ShortPause-3` | pass | 29/34, 28/34, 83/142 | 142 |
| `ShortPause-5` | pass | 34/47, 39/57, 88/143 | 143 |
| `SlowDisk-3` | pass | 27/32, 27/35, 28/32, 34/52 | 52 |
| `SlowDisk-5` | pass | 34/45, 39/46, 41/52, 47/72 | 72 |
| `StalledShard-3` | pass | 1942/2006, 33/51 | 2006 |
| `StalledShard-5` | pass | 2028/2059, 73/100 | 2059 |
| `SymmetricPartition-3` | pass | 39/57, 28/36, 65/113 | 113 |
| `SymmetricPartition-5` | pass | 59/70, 42/49, 101/196 | 196 |
| `TwoOfFiveDown-5` | pass | 345/426, 166/200, 220/242, 737/822 | 822 |
| `UnstablePartition-3` | pass | 29/78, 44/138, 29/36, 27/36 | 138 |
| `UnstablePartition-5` | pass | 37/44, 79/142, 40/52, 63/83 | 142 |

`TestLargeInput`, `TestManyClusters`, `TestShardPause`, the slow clock and `TestMigration` passed, and all eight broken builds were detected.
`RandomFaults` passed, with 56M actions and a latest alert of 568 ms. The node that was never restarted had medians of 1,125, 1,267 and 1,279 MiB.
`OpenGap` passed, and drained in 84 s. Earlier builds took 57 and 63 s on other machines of that kind, and the difference is not explained.

| Failure | What is known |
|---|---|
| `AlertStorm-5` | The restarted leader took about 50 s to catch up, and the latest alert came 4.9 s late, with 12% of the machine idle over the run. One run on 32 vCPUs also failed, but their load average rose to 170 from other work. |
| `CatchUp-5` | The other nodes had a p99 of 356 and 146 ms, and the history took 23.6 s with the old disk, with 9% idle. Lack of CPU is the likely cause, and is not shown to be the only one. |

Both then ran once on ee5dd2e on the machine that the limits assume, 32 vCPUs with no other work, and passed. So lack of CPU is enough to explain them.

| Scenario | Result on 32 idle vCPUs |
|---|---|
| `AlertStorm-5` | p99/maximum around the two kills: 30/57 and 76/162 ms |
| `CatchUp-5` | 31/51 and 30/40 ms. With the old disk, ready after 3.6 s and repaired after 8.0 s. |

### On the way there

| Finding | Cause | Change |
|---|---|---|
| `OpenGap` never filled | Reservations for waiting actions | [A budget in each batch](memory-admission.md) |
| Both long runs grew by 28 to 45% | Incidents, their encoding and the log's index | [Three changes](alert-storms.md#memory-under-a-steady-rate-of-alerts). On b2916ba `OpenGap` then grew by 9 to 11%, and `RandomFaults` by 7 to 18%. |
| `AlertStorm-3` never caught up | The publisher, the Go client and the recorder | [Less time for each alert](alert-storms.md). It passed on d3922f5. |
| With TLS and webhooks on 81b3293, a false `quorum_lost` page and an alert after 2.5 s | A follower caught up for over a minute | The page is fixed. That configuration was not run again. |
| `AlertStorm-3` on 39d2a71: an alert after 2.6 s | A node that was catching up won an election, and led for 3.9 s | Nodes that have caught up campaign first |
| `AlertStorm-3` on 9d53fdf: the busiest cluster's alerts after 3.1 s | A new limit on one cluster's unpublished results was fixed for each round trip, and that trip took about 200 ms | The limit follows the last round trip. Two runs then had 0.4 and 1.2 s. |
| `CatchUp-3` had its history after 22.4 and 22.8 s on d3922f5, and a p99 of 105 ms on 9d53fdf | Not established. These were two different machines. | |

### The cost of the short suite

| Change | Effect on 8 vCPUs |
|---|---|
| No higher garbage collection target, since a short run measures no latency | The test process still took 9.2 GiB |
| Dropping the recorder when a scenario ends. The testing package keeps a finished parallel test's cleanup functions, and through them every simulated fleet. | 1.4 GiB |
| Running the large inputs beside the scenarios | 561 s against 523, because the suite is bound by CPU time. Taken back. |

Its time has hardly changed: about 9 minutes on 8 vCPUs, and 18 on 2, of which one scenario spent nearly 7 building its second binary without a cache. On 2 the test process took 0.5 GiB.
Its scenarios passed in all of 8 runs, three of them on 2 vCPUs, and `TestMigration` in all of 8, four of them on 2.

## Release 0.1.0 in one table

"One machine" is an AMD EPYC with 32 vCPUs that ran up to two cells. "Separate" is one 8-vCPU virtual machine for each node,
with a round trip of 3 ms, jitter and 0.1% loss. Ranges cover cells of 3 and 5. Misses are bold.

| Measure | Limit | One machine | Separate |
|---|---|---|---|
| Kill, pause, partition or power loss of one node: highest p99 in the 10 s around it | 3 s | 0.50 s | 0.52 s |
| The same: latest alert | 1.5 s | 0.68 s | 0.70 s |
| Hung, slow, capped or full disk: highest p99 | 3 s | 0.53 s | 0.62 s |
| Two of five nodes down: highest p99 | 3 s | 0.47 s | 0.45 s |
| Kill during an alert storm: latest alert | 1.5 s | 1.02 s | |
| A log stalled for 2 s: latest alert, seven runs | 2.3 s | 2.0 to 2.14 s, and once **2.41 s** | |
| The same: p99 of the other clusters | 100 ms | 49, 53, 71, 83, **110, 139, 420 ms** | |
| Last `current` after losing quorum | 1.5 s | 0.98 s | 1.34 s, with up to 0.5 s of injection |
| Ready after missing over 36M actions, with the old disk or an empty one | 20 s | 9.2 to 9.9 s | 11.1 to 15.9 s |
| The same: p99 on the other nodes | 100 ms | 44 to 48 ms | 77, 79, 85, **110 ms** (62 to 72 with no fault); 57 to 84 in [16 more cases](catch-up-latency.md#series-3-all-changes) |
| Power cut of the cell to the first new verdict, at 2M actions; at over 40M | | 3.0 to 4.3 s; 4.4 to 4.5 s | 6.3 to 11.1 s at over 40M |
| Ten times the capacity of one-core nodes: throughput kept; peak memory | 3 GiB | 90 to 101%; 1.4 GiB | |
| 30 minutes of random faults: memory growth; peak disk | 25%; 3 GiB | 7%; 2.3 GiB | |
| The same: latest alert | 1.5 s | 1.12 s | 0.68 s in 11 minutes |
| Checking the 11.5M actions behind a 30-minute gap; p99 of the other clusters meanwhile | 120 s; 3 s | 26 s; 0.22 s | |
