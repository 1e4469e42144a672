package client

import (
	"bytes"
	"net/http"

	"github.com/klauspost/compress/zstd"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// defaultBatchBytes is the size at which a batch is closed. The last action can exceed it.
const defaultBatchBytes = 512 << 10

// Encoding is a format of request bodies. The zero value means EncodingBinary.
type Encoding string

// The encodings.
const (
	EncodingBinary Encoding = "binary"
	EncodingJSON   Encoding = "json"
)

// AppendAction appends the encoding of a to body.
func (e Encoding) AppendAction(body []byte, a *action.Action) []byte {
	if e == EncodingJSON {
		return action.AppendJSON(body, a)
	}
	return action.AppendBinary(body, a)
}

// Batch is the encoded body of one request, at most action.MaxRequestBytes before compression.
type Batch struct {
	// Body must not be modified once it has been sent: a cancelled attempt can still be reading it.
	Body     []byte
	Encoding Encoding
	// Compressed reports that Body is compressed with zstd.
	Compressed bool
	// Cluster is any one cluster of Body, and selects the cell. A batch that reaches the wrong cell, or mixes
	// cells, is decoded and split.
	Cluster string
	// LeaseHolder, if it is set, is sent as api.HeaderLeaseHolder.
	LeaseHolder string
	// SkipsActions must be set if Body has a snapshot or starts an epoch. A cell that is restored from its archive then gets the
	// batch only after the actions that the client sends again. EncodeBatches sets it.
	SkipsActions bool
	// HasOnlyHeartbeats may be set if Body has no other action. The batch is then hedged later. EncodeBatches sets it.
	HasOnlyHeartbeats bool
	// expectedGrant, if it is set, is sent as api.HeaderExpectedGrant.
	expectedGrant string
	// routes is a cell map by which all clusters of Body have one owner, or nil.
	routes *cellmap.Index
	// ticket, if it is set, is told which clusters are durable or refused when the batch is split.
	ticket *orderTicket
	// refusedCount is 0, or the number of the batch's clusters if a cell has kept refusing all of them.
	refusedCount int
}

// appendAction changes b to EncodingBinary if the JSON of a exceeds action.MaxLineBytes. That can be true of an action
// that was read from a valid line, which may have a shorter spelling, such as prevVersion.
func (b *Batch) appendAction(a *action.Action) {
	previous := *b
	b.HasOnlyHeartbeats = a.IsHeartbeat() && (b.HasOnlyHeartbeats || len(b.Body) == 0)
	b.Body = b.Encoding.AppendAction(b.Body, a)
	if b.Encoding != EncodingJSON || len(b.Body)-len(previous.Body) <= action.MaxLineBytes {
		return
	}
	actions, err := previous.decodeActions()
	if err != nil {
		return // The cell refuses the batch and names its invalid action.
	}
	b.Body, b.Encoding = nil, EncodingBinary
	for index := range actions {
		b.Body = action.AppendBinary(b.Body, &actions[index])
	}
	b.Body = action.AppendBinary(b.Body, a)
}

// Compress returns b with a compressed body.
func (b Batch) Compress() Batch {
	if !b.Compressed {
		b.Body, b.Compressed = zstd.EncodeTo(nil, b.Body), true
	}
	return b
}

func (b Batch) buildHeader() http.Header {
	header := http.Header{"Content-Type": {action.ContentTypeBinary}}
	if b.Encoding == EncodingJSON {
		header.Set("Content-Type", action.ContentTypeJSONLines)
	}
	if b.Compressed {
		header.Set("Content-Encoding", "zstd")
	}
	if b.LeaseHolder != "" {
		header.Set(api.HeaderLeaseHolder, b.LeaseHolder)
	}
	if b.expectedGrant != "" {
		header.Set(api.HeaderExpectedGrant, b.expectedGrant)
	}
	return header
}

func (b Batch) decodeActions() ([]action.Action, error) {
	body := bytes.Clone(b.Body)
	if b.Compressed {
		var err error
		if body, err = zstd.DecodeTo(nil, body); err != nil {
			return nil, err
		}
	}
	if b.Encoding == EncodingJSON {
		return action.ParseJSONLines(body)
	}
	return action.ParseBinary(body)
}

// EncodeBatches encodes actions for SendBatch, split by size and by owning cell. A batch that has a snapshot, or starts
// an epoch, must not be sent before the earlier batches of that cluster are acknowledged.
func (c *Client) EncodeBatches(actions []action.Action) []Batch {
	batches, _ := c.encodeOrderedBatches(actions)
	return batches
}

// encodeOrderedBatches also returns the ticket of each batch.
func (c *Client) encodeOrderedBatches(actions []action.Action) (batches []Batch, tickets []*orderTicket) {
	routes := c.routes.Load()
	openBatchIndex, order := map[cellmap.Route]int{}, batchOrder{}
	for i := range actions {
		a := &actions[i]
		route, cluster := routes.FindRoute(a.Cluster), order.findCluster(a.Cluster)
		index, isOpen := openBatchIndex[route]
		if !isOpen || len(batches[index].Body) >= defaultBatchBytes || !cluster.canJoin(tickets[index], a) {
			index = len(batches)
			openBatchIndex[route] = index
			batches = append(batches, Batch{Encoding: c.options.Encoding, Cluster: a.Cluster, routes: routes})
			tickets = append(tickets, newOrderTicket())
		}
		cluster.addAction(tickets[index], a)
		batches[index].appendAction(a)
		batches[index].SkipsActions = tickets[index].skipsActions
	}
	return batches, tickets
}
