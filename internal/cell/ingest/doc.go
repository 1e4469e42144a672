// Package ingest encodes requests, admits them cluster by cluster, and commits them to the action logs.
//
// A request is acknowledged only after every log entry that carries one of its actions has been seen committed,
// which means synced on a majority. An entry can be proposed, and so committed, more than once, and a request that
// fails can be partly stored: the version chain discards duplicates.
//
// Every budget counts bytes. Those of evaluation count a block's weight, which is about its size when decoded.
package ingest
