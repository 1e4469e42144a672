# The names of one storage

**Problem.** A volume had one name, built from the text of its object. One LUN has several portals, and one path is on each node that an affinity allows, so two volumes of the same data could have different names.

A volume now holds each name that reaches its storage. The ledger already merges several holds of one action into one alert and one incident.

| Option for paths on nodes | Result |
|---|---|
| One hold for each node of the cluster | 1,000 volumes without an affinity on 1,000 nodes are a million holds, and each new node restates them all. |
| The agent joins the volumes whose paths overlap | It misses a volume that was deleted with its data, which only the ledger remembers. |
| Only the pod holds the path on its node | The binding stays `safe`, and deleting the volume does not erase what its pods held. |
| The ledger reads `local/*/PATH` as every node | Chosen for a volume without an affinity. A second tree, ordered by path, visits only the volumes that overlap. |
| A volume holds each node that its selector matches | Landed and replaced. With 1,000 volumes on a pool of 40, each new node restated 50,000 holds, and 20 of them delayed a page by 7.8 s. A node of another pool that reused a name paged falsely. |
| The pods of such a volume hold their nodes | The history grows with every node that an autoscaler has ever added. |
| It holds its affinity, and the common nodes or the pair of affinities for each live volume that overlaps it | Chosen for selectors of up to 64 nodes, beyond which it is a coverage gap. It misses a deleted volume of another affinity, which is a known issue. |

**iSCSI.** An IQN should be unique, but servers that were set up from one example share theirs. Two volumes with one IQN and LUN and no common portal therefore fit both one server with two addresses and two servers. That is a coverage gap.

**Earlier history.** A ledger of release 0.3.0 has its history under the name from the text. Holding that name for writing would keep its false conflicts: `gpu In [true]` and `disk In [true]` have the same text.
Dropping it would forget unerased data. So a volume holds it for reading, which meets only the writers that it already has. An affinity with `NotIn` does not hold it, because its text names the nodes that it excludes.
