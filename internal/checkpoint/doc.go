// Package checkpoint stores, verifies, transfers and archives whole checkpoints.
//
// A checkpoint is an immutable directory with a manifest that lists the size and checksum of each file. The caller
// fills a staging directory, and one rename makes it a checkpoint, so a crash leaves all of it or none. The package
// does not interpret the files. docs/formats/checkpoint.md describes the layout.
//
// Directory and the archive functions do blocking I/O and belong on a worker. Transfer belongs on the loop.
package checkpoint
