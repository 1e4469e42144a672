# A node without quorum held a receiver's pages

- **Found by** a test with real processes that firewalled the peer port of the follower to which a webhook was assigned.
- **Symptom.** Pages waited up to 30 s, and the status called the node `serving`.
- **Cause.** Its outgoing reports kept its assignment live, and a loss of quorum does not change a phase.
- **Fix.** A report says whether its sender lacks a quorum. A peer that has said so for a second in which this node had one is `cut_off`: it holds no claim or assignment, and the status warns.
  Without that second, the first node to learn of a new leader would preempt the claims of the others and repeat their pushes.
- **Tests.** `TestMemberThatOnlySendsIsCutOff`, `TestElectionCutsOffNoMember`, `TestLeaderDeliversInPlaceOfAnAssignedNodeThatIsCutOff`.
- **Cost.** One optional field in the reports, which an earlier release ignores.
