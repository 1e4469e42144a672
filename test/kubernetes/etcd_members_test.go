//go:build kubernetes

package kubernetes

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/security"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/etcd"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

func TestEtcdSourceContinuesWhileOneMemberIsFrozen(t *testing.T) {
	t.Parallel()
	t.Logf("the slowest commit was released after %s", slices.Max(measureFrozenMemberDelays(t, 1)))
}

// BenchmarkFrozenEtcdMember measures the time from a commit to its release, directly after each member has been frozen.
func BenchmarkFrozenEtcdMember(b *testing.B) {
	reportLatencies(b, "release", measureFrozenMemberDelays(b, 10))
}

// measureFrozenMemberDelays freezes each member in turn, and requires that one call of WatchCommits delivers every commit.
func measureFrozenMemberDelays(t testing.TB, roundCount int) (delays []time.Duration) {
	directory := t.TempDir()
	require.NoError(t, security.IssueNodeCertificate(directory, "loopback", []string{"127.0.0.1"}, time.Hour))
	members := controlplane.StartEtcdCluster(t, security.GetCertificateFiles(directory, "loopback"), 3)
	source, err := etcd.New(etcd.Options{Endpoints: []string{members[0].URL, members[1].URL, members[2].URL}, TLS: members[0].TLS, Prefix: etcd.DefaultPrefix})
	require.NoError(t, err)
	defer source.Close()
	ctx, cancel := context.WithTimeout(t.Context(), controlplane.WaitTimeout)
	defer cancel()
	kinds := []*commit.Kind{commit.Namespaces, commit.Nodes, commit.Pods}
	merger := merge.New(kinds, members[0].ReadRevision())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return source.WatchCommits(ctx, kinds, merger) })
	isAnswering := func(member *controlplane.Etcd) bool {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := member.Client.Get(ctx, "/")
		return err == nil
	}
	for index := range roundCount * len(members) {
		frozen, running := members[index%len(members)], members[(index+1)%len(members)]
		frozen.ReadRevision()
		require.NoError(t, frozen.Signal(syscall.SIGSTOP))
		// A write would be lost in the election that follows the freeze of a leader.
		require.Eventually(t, func() bool { return !isAnswering(frozen) && isAnswering(running) }, controlplane.WaitTimeout, time.Millisecond)
		written, err := running.Client.Put(t.Context(), fmt.Sprint("/registry/minions/node-", index), `{"apiVersion":"v1","kind":"Node"}`)
		require.NoError(t, err)
		committedAt := time.Now()
		var events []commit.Event
		for len(events) == 0 {
			batch, err := merger.ReadBatch(ctx)
			require.NoError(t, err, context.Cause(ctx))
			events = batch.Events
		}
		delays = append(delays, time.Since(committedAt))
		require.Len(t, events, 1)
		require.Equal(t, written.Header.Revision, events[0].Revision)
		for range members {
			_, err = source.ReadRevision(ctx)
			require.NoError(t, err)
		}
		require.NoError(t, frozen.Signal(syscall.SIGCONT))
	}
	return delays
}
