package adapters_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func TestVolumeThatIsRecycledInLostWindowIsUnchecked(t *testing.T) {
	c := kubetest.NewCluster(t)
	commitManifest := func(format string, arguments ...any) commit.Event {
		return c.Store.CommitChange(watch.Modified, kubetest.ParseObject(t, fmt.Sprintf(format, arguments...)))
	}
	commitVolume := func(claimRef string) commit.Event {
		return commitManifest(`{apiVersion: v1, kind: PersistentVolume, metadata: {name: v, uid: v},
  spec: {persistentVolumeReclaimPolicy: Recycle, nfs: {server: nfs, path: /v}, claimRef: %s}}`, claimRef)
	}
	for _, tenant := range []string{"acme", "globex"} {
		c.ApplyEvent(commitManifest(`{apiVersion: v1, kind: Namespace, metadata: {name: %s, uid: %[1]s, labels: {plimsoll.io/tenant: %[1]s}}}`, tenant))
	}
	c.ApplyEvent(commitVolume("{namespace: acme, name: data, uid: first}"))
	commitVolume("null")
	commitVolume("{namespace: globex, name: data, uid: second}")
	c.Mapper = loadMapper(t, c.Store, c.Mapper.GetHistory())
	require.Empty(t, c.ApplySnapshot().Rules)
	require.Len(t, c.Output.Unchecked, 1)
	require.Equal(t, "probable-erasure", c.Ledger.Findings()[0].Uncertainty.Reason)
}
