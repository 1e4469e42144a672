package client

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

const (
	waitTimeout  = 20 * time.Second
	pollInterval = 5 * time.Millisecond
)

// fakeNode acknowledges and records actions, unless override replaces its behavior.
type fakeNode struct {
	*httptest.Server
	override  atomic.Pointer[http.HandlerFunc]
	postCount atomic.Int64

	mutex   sync.Mutex
	actions []action.Action
}

func startFakeNode(t *testing.T) *fakeNode {
	n := &fakeNode{}
	n.Server = httptest.NewServer(n)
	t.Cleanup(func() {
		n.CloseClientConnections()
		n.Close()
	})
	return n
}

func (n *fakeNode) setHandler(handler http.HandlerFunc) *fakeNode {
	n.override.Store(&handler)
	return n
}

func (n *fakeNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodPost {
		n.postCount.Add(1)
	}
	if handler := n.override.Load(); handler != nil && *handler != nil {
		(*handler)(w, r)
		return
	}
	n.acknowledgeActions(w, readActions(r))
}

func (n *fakeNode) acknowledgeActions(w http.ResponseWriter, actions []action.Action) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.actions = append(n.actions, actions...)
	writeReply(w, http.StatusOK, api.Acknowledgement{Acknowledged: len(actions)})
}

// listIDs returns the distinct IDs of the recorded heartbeats, or of the recorded actions.
func listIDs(heartbeats bool, nodes ...*fakeNode) []string {
	var actions []action.Action
	for _, n := range nodes {
		n.mutex.Lock()
		actions = append(actions, n.actions...)
		n.mutex.Unlock()
	}
	return sortIDs(slices.DeleteFunc(actions, func(a action.Action) bool { return a.IsHeartbeat() != heartbeats }))
}

func sortIDs(actions []action.Action) []string {
	var ids []string
	for i := range actions {
		ids = append(ids, actions[i].ID())
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// readActions returns nothing for a body that a cancelled attempt left incomplete.
func readActions(r *http.Request) []action.Action {
	body, _ := io.ReadAll(r.Body)
	batch := Batch{Body: body, Compressed: r.Header.Get("Content-Encoding") == "zstd"}
	if r.Header.Get("Content-Type") == action.ContentTypeJSONLines {
		batch.Encoding = EncodingJSON
	}
	actions, _ := batch.decodeActions()
	return actions
}

func writeReply(w http.ResponseWriter, code int, document any) {
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(document)
}

func blockUntilCancelled(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

func refuseWithCode(code int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		writeReply(w, code, api.Error{Message: "refused by the fake node", Line: 3})
	}
}

func newTestClient(t *testing.T, options Options, nodes ...*fakeNode) *Client {
	for _, n := range nodes {
		options.Servers = append(options.Servers, n.URL)
	}
	c, err := New(options)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func newActions(cluster string, count int) []action.Action {
	actions := make([]action.Action, count)
	for i := range actions {
		actions[i] = action.Action{Cluster: cluster, Version: int64(i + 1), PrevVersion: int64(i), Tenant: "acme", Body: &action.Bind{
			Pod: fmt.Sprintf("6f1c1f0e-8a52-4c7b-9d3e-%012d", i), Namespace: "acme-prod", Node: "node-17",
			Requests: action.Amounts{{Name: "cpu", Value: 500}, {Name: "memory", Value: 1 << 30}},
		}}
	}
	return actions
}
