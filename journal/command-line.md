# Errors of the command line

**Problem.** The tests called each command correctly. A model that had written none of them ran the manual's commands in a fresh clone,
with the usual mistakes. Several mistakes looked like success.

| Mistake or command | What happened | Now |
|---|---|---|
| `tokens revok NAME`, `config aply FILE` | Help text and exit code 0, because cobra reports an unknown subcommand only at the root | Exit code 2. One walk of the command tree covers every group, so a new group cannot forget it. |
| Ctrl-C during `export` | An earlier export of that name was truncated | The file is replaced only at the end, as for `backup` |
| `alerts --cluster` with a misspelled name | "No alerts" and exit code 0 | An error. Only an empty list costs the extra status request. |
| `members` right after `members add` | The old members and no change in progress, because the status is refreshed periodically | The change waits up to 1 s until the status shows it |
| `alerts --fleet --cluster C`, and `simulate` against several cells | Each cell that had never owned C redirected, and was reported as unreachable. The test had missed it, because both of its cells had owned the cluster. | A redirect counts as no alerts. A follower asks that cell again every 500 ms, in case the cluster moves there. |
| The recipe for `agent --output`, run twice | The earlier file satisfied its wait, so the tests began before the recording | The recipe removes the file first |

For the fleet's feed, a parameter that suppresses the redirect would avoid the polling. It was not built: it adds to the public API, and
saves at most 500 ms once for each move.

## Time of each command

Single runs against three TLS nodes on loopback, after the reference fleet's initial state and 450,000 further actions.
The machine (AMD EPYC, 32 vCPUs) was shared, with a load average near 100. Starting the binary takes about 50 ms of each.

| Command | Time |
|---|---|
| `status`, `alerts`, `incidents`, `explain` | 65 to 71 ms |
| `findings` of all clusters | 145 ms |
| `export` of one cluster's whole history; of 20 versions of another | 1.9 s; 2.4 s, because both replay the logs |
| `backup` (138 MB); `restore` | 2.2 s; 0.3 s |
