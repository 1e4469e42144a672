// Package recoverymodel model-checks the start-up protocol of docs/internals/replication.md, with membership changes.
//
// The model has one Raft group, atomic message deliveries and durable writes. A leader writes one entry, and may then
// write one membership change. A search fails if a committed entry is replaced, if a term has two leaders or, where the
// experiment asks for it, if a fair schedule cannot commit. Random searches also compare each decision of the model
// with that of package recovery.
//
// Not modelled: several groups, learners, checkpoints, unsynced writes, delayed messages, timing, formation and the
// operator's override. The simulation of package replica covers those.
//
//	go test ./test/recoverymodel   # small bounds
//	make recovery-model            # the bounds of journal/recovery-with-a-peer-down.md
package recoverymodel
