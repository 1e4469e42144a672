// Package checkpoint stores, verifies, transfers and archives whole checkpoints.
//
// A checkpoint is an immutable directory with a manifest that lists the size and checksum of each file. A Writer
// fills a staging directory, and one rename makes it a checkpoint, so a crash leaves all of it or none. Every checksum
// is computed from the bytes in memory as they are written, never from a file as it is found, so damage on the disk
// cannot become part of a valid checkpoint. The package does not interpret the files.
// docs/internals/formats/checkpoint.md describes the layout.
//
// Directory, Writer and the archive functions do blocking I/O and belong on a worker. Transfer belongs on the loop.
package checkpoint
