# Opening feature version 3

## The problem

Most fixes of wrong verdicts change what a log evaluates to. A cell of 0.2.0 is upgraded one node at a time, and replays its own log, so each fix needs a gate.
The ledger had one boolean for that, which 30 lines read for unrelated behaviors. `internal/base/feature` now has one named gate for each behavior.

Raising `MaxFeatureVersion` was not enough. No release had ever activated a version, and the existing mechanism had two flaws for a new cell:

- An empty log means version 2, since old logs have no activation entry. A new cell would check its first actions with the rules of 0.2.0, and would keep them for as long as one member was absent.
- An activation took a configuration revision. A write without a revision expects the first, so the first `PUT /v1/config` of every new cell would be refused.

## Options

| Option | Result |
|---|---|
| Let an empty log mean version 3 | Rejected by reading: the replay of a log of 0.2.0 from its start would change verdicts. |
| A flag on the first activation that keeps the revision | Rejected by reading: if a leader of 0.2.0 had proposed revision 1 just before, that log would stay at version 2 for good. |
| Order configurations by feature version, then by revision, and take no revision for an activation | Chosen. A version also cannot fall after a data loss. |

An action log takes no input before its first configuration, and the leader of a new cell activates the version of its present members before it copies one.
In the simulated cell of three, readiness moved from 301 ms to 340 ms.

## Wrong guesses

- The first attempt guarded only the copy that a waiting node makes. The first publication of the control log also copies the configuration, so the logs got version 2 anyway. The guard is now inside `copyConfiguration`.
- Four tests of `internal/cell/node` failed because the cell became ready 39 ms later. One showed a real bug: the successor of a drained leader still had a healthy heartbeat of it, and handed the groups back, which took 92 to 115 ms instead of under 45.
  I aligned the fixture to a tick for the other three. An independent review (by a model) found that only one needs it, and restricted it to that test.
- The fixture of 0.2.0 gained findings after the activation. They are right: the entry advances each cluster's clock, so retained limits become overdue.

## Cost

All gated fixes together, against 0.2.0, with three alternating runs of `bench --cpu-sets 0-7,8-15,16-23 --backlog 6000000 --compress` on an idle machine with 32 vCPUs:
1.77 to 1.89M checked actions/s, against 1.64 to 1.97M. No fix was timed by itself.
