package etcd

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const storedNamespace = `{"apiVersion":"v1","kind":"Namespace","metadata":{"name":"kube-system","uid":"first"}}`

func TestDecodeObjectAppliesDefaultsOfAPIServer(t *testing.T) {
	namespace, err := decodeObject(commit.Namespaces, &mvccpb.KeyValue{Value: []byte(storedNamespace)})
	require.NoError(t, err)
	require.Equal(t, map[string]string{corev1.LabelMetadataName: "kube-system"}, namespace.GetLabels())

	node, err := decodeObject(commit.Nodes, &mvccpb.KeyValue{Value: []byte(`{"apiVersion":"v1","kind":"Node","status":{"capacity":{"cpu":"4"}}}`)})
	require.NoError(t, err)
	require.EqualValues(t, 4, node.(*corev1.Node).Status.Allocatable.Cpu().Value())
}

// namespaceStore answers each read with storedNamespace.
type namespaceStore struct {
	clientv3.KV
	revision int64
}

func (s namespaceStore) Get(context.Context, string, ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return &clientv3.GetResponse{Header: &etcdserverpb.ResponseHeader{Revision: s.revision}, Count: 1, Kvs: []*mvccpb.KeyValue{{Value: []byte(storedNamespace)}}}, nil
}

func TestPrefixOfAnotherClusterIsRefused(t *testing.T) {
	apiServer := kubetest.NewStore()
	revision, err := apiServer.ReadRevision(t.Context())
	require.NoError(t, err)
	members := &memberSet{}
	members.selectMember(&member{client: &clientv3.Client{KV: namespaceStore{revision: revision}}})
	source := &Source{options: Options{Prefix: DefaultPrefix, APIServer: apiServer}, members: members}
	require.NoError(t, source.verifySameStore(t.Context(), "first"))
	require.ErrorIs(t, source.verifySameStore(t.Context(), "second"), stream.ErrUnsupported)
}
