# A webhook that keeps refusing a loss of quorum never gets its end

- **Found by** an independent tester (a model). **Open;** no code was tried.
- **Symptom.** A receiver answers 502 to `node.quorum_lost`, and 409 to each repeat. It gets no `node.quorum_restored`.
- **Cause.** The [retry of a refused loss](bug-refused-quorum-loss-is-never-retried.md) precedes its end. That fix stays, because a receiver that is merely down missed the outage without it.
- **Test.** The expected failure `refused_quorum_loss_blocks_its_end.py`.

What remained is taken up in [outages-outside-the-log.md](outages-outside-the-log.md).
