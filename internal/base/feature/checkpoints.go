package feature

// PackedCheckpoints lets a checkpoint hold the files of small clusters in packs. A node of release 0.2.0 could neither copy
// such a checkpoint, nor start from it after a rollback.
const PackedCheckpoints Gate = Release030
