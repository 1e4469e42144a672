# Outages that one process knows

**Problem.** A node without quorum, and an agent without a cell, can commit nothing. What they knew was in their memory, or was inferred from the time between two reports.

## Loss of quorum

The plan was that the leader commits an incident afterwards and ends each node's notice. It was not built: the cell does not know the keys under which a cut-off node has
paged, and new keys would break receivers. The node's file of outages stays, and now also says whether each start was accepted.

- An outage is recorded even while the receiver has asked for a pause, and its start precedes its end afterwards, at an Alertmanager too.
- A webhook that answers the start with any status code is sent the end at once. Counting refusals first was rejected: a receiver that is down refuses as often. It refuses the end too, so the pair is retried.
- Members send nothing to a node that they have removed, and no longer know its address. A node without a leader now announces its membership, which has that address, and is answered with the newest.
  A refusal in the handshake would have needed both transports to change. Whether a node is removed follows from the stored membership, which replaced a flag in memory.

A node that pages and never runs again still cannot end its notice at a webhook.

## The audit stream

The cell took over 80 s between two reports for an outage of the stream, so its own outage counted. Each receiving process now reports the ages of its newest run of batches, and how
many writes it holds. Ages need no common clock.

A first design let any process's run cover an outage of the cell. But a second replica can have held a write and died meanwhile. So the cell keeps each process, and one that does not return
from such an outage, or ends with held writes, is a loss that pages. A process that both starts and dies within one outage of the cell stays unknown. Refusing batches until it has registered would lose them for certain.

An older cell refuses unknown fields, so the agent sends the new one only after a reply has offered it.

[A dropped event](bugs/kubernetes-source.md#an-audit-event-that-the-api-server-drops-is-not-noticed) leaves no trace in the stream. The coverage always says so, and a test now compares the two histories.
