//go:build kubernetes

package kubernetes

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/apiserver"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/stream"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

func TestAPIServerThatOutlivesARestoreIsRefusedUntilItRestarts(t *testing.T) {
	t.Parallel()
	e := startControlPlane(t, controlplane.Options{})
	writeHolesUntil := func(revision int64) {
		for e.Etcd.ReadRevision() < revision {
			require.NoError(t, e.writeHole(t.Context()))
		}
	}
	backupDirectory := e.Etcd.BackUpData()
	writeHolesUntil(e.Etcd.ReadRevision() + 50)
	e.RestartAPIServer()
	writeHolesUntil(e.Etcd.ReadRevision() + 200)
	staleRevision := e.CreateObjects(kubetest.NewPod("acme", "abandoned", "1"))
	early, err := apiserver.New(e.Config)
	require.NoError(t, err)
	_, err = early.DiscoverScope(t.Context(), adapters.ListKinds())
	require.NoError(t, err)

	e.Etcd.RestoreData(backupDirectory)
	e.WaitUntilReady()
	for range 2 {
		_, err = early.DiscoverScope(t.Context(), adapters.ListKinds())
		require.ErrorContains(t, err, "restart every API server")
	}
	e.RestartAPIServer()
	writeHolesUntil(staleRevision + 100)
	_, err = early.DiscoverScope(t.Context(), adapters.ListKinds())
	require.NoError(t, err, "the new cache started before the stale revision, and has passed it")

	backupDirectory = e.Etcd.BackUpData()
	e.WaitUntilReady()
	staleRevision = e.CreateObjects(kubetest.NewPod("acme", "abandoned", "1"))
	_, err = early.ReadRevision(t.Context())
	require.NoError(t, err)
	e.Etcd.RestoreData(backupDirectory)
	e.WaitUntilReady()
	writeHolesUntil(staleRevision + 100)
	newestRevision := e.CreateObjects(kubetest.NewPod("acme", "newest", "1"))
	late, err := apiserver.New(e.Config)
	require.NoError(t, err)
	require.ErrorIs(t, late.ListObjects(t.Context(), commit.Pods, newestRevision, func(commit.Object) {}), stream.ErrRevisionDecreased)
}

func TestRestoreDuringAPauseOfTheAgentStartsEpoch(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{})
	backupDirectory := e.Etcd.BackUpData()
	e.WaitUntilReady()
	for range 100 {
		require.NoError(t, e.writeHole(t.Context()))
	}
	agent := e.startAgent(apiServerCluster)
	abandonedRevision := e.waitUntilCurrent(apiServerCluster)

	require.NoError(t, agent.Signal(syscall.SIGSTOP))
	e.APIServer.Kill()
	time.Sleep(commit.ContactTimeout)
	e.Etcd.RestoreData(backupDirectory)
	e.RestartAPIServer()
	// The new cache has the agent's revision, so no watch fails.
	for e.Etcd.ReadRevision() < abandonedRevision+100 {
		require.NoError(t, e.writeHole(t.Context()))
	}
	require.NoError(t, agent.Signal(syscall.SIGCONT))
	e.waitUntilCurrent(apiServerCluster + "@2")
}

// Without the feature gate, exact lists come from etcd, as they do once the API server has found its cache inconsistent.
func TestCacheThatOnlyLacksAnObjectIsRefusedUntilItsAPIServerRestarts(t *testing.T) {
	t.Parallel()
	e := startControlPlane(t, controlplane.Options{APIServerArguments: []string{"--feature-gates=ListFromCacheSnapshot=false"}})
	e.CreateObjects(kubetest.NewPod("acme", "first", "1"), kubetest.NewPod("acme", "second", "1"))
	backupDirectory := e.Etcd.BackUpData()
	e.WaitUntilReady()
	for range 200 {
		require.NoError(t, e.writeHole(t.Context()))
	}
	discoverScope := func(source *apiserver.Source) error {
		_, err := source.DiscoverScope(t.Context(), adapters.ListKinds())
		return err
	}
	early, err := apiserver.New(e.Config)
	require.NoError(t, err)
	require.NoError(t, discoverScope(early))
	staleRevision := e.Etcd.ReadRevision()

	e.Etcd.RestoreData(backupDirectory)
	e.WaitUntilReady()
	require.Less(t, e.CreateObjects(kubetest.NewPod("acme", "skipped", "1")), staleRevision)
	for e.Etcd.ReadRevision() < staleRevision+100 {
		require.NoError(t, e.writeHole(t.Context()))
	}
	var late *apiserver.Source
	// A comparison that times out is repeated only a minute later.
	controlplane.WaitForSuccess(t, func() error {
		late, err = apiserver.New(e.Config)
		require.NoError(t, err)
		if err := discoverScope(late); !errors.Is(err, stream.ErrRevisionDecreased) {
			return fmt.Errorf("the discovery returned %w, expected a stale cache", err)
		}
		return nil
	})
	require.NoError(t, e.writeHole(t.Context()))
	e.RestartAPIServer()
	controlplane.WaitForSuccess(t, func() error { return discoverScope(late) })
}
