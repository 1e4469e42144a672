# A cell of five that had lost two machines could not add a node

- **Found by** a test with real processes that followed the guide for replacing a node.
- **Symptom.** The new node stayed `recovering`, and advised a forced recovery.
- **Cause.** A round permitted one missing voter, also for a node that only joins.
- **Fix.** If that node has been promoted and has forgotten it, each majority that it was part of had three of the five voters. So three recovered voters suffice. The model of the protocol has the same rule.
- **Rejected.** Skipping the round when a peer knows no incarnation of the node trusts that one peer.
- **Tests.** `TestNodeJoinsACellOfFiveThatHasLostTwo`, `TestAwaitedPeers`, and the model's random runs with five voters and six nodes. 125,000 of those passed.
