// Package ingest admits requests, routes their actions to tenant logs and acknowledges them.
//
// A request is acknowledged only after every log entry that carries one of its actions has been seen committed,
// which means synced on a majority. An entry can be proposed, and so committed, more than once, and a request that
// fails can be partly stored: the version chain discards duplicates.
package ingest
