package agent

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// largeSource lists 12,000 further pending pods, which takes two minutes.
type largeSource struct{ commit.Source }

func (s largeSource) ListObjects(ctx context.Context, kind *commit.Kind, revision int64, visit func(commit.Object)) error {
	err := s.Source.ListObjects(ctx, kind, revision, visit)
	if err != nil || kind != commit.Pods {
		return err
	}
	for index := range 12_000 {
		visit(&corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: "prod", Name: fmt.Sprint("pending-", index)}})
	}
	return sleepUntil(ctx, time.Now(), 2*time.Minute)
}

func TestLoadThatOutlastsHistoryLosesNoCommit(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.source.Store = largeSource{f.store}
		f.startAgent()
		var expectedAlerts []int64
		for range 30 {
			expectedAlerts = append(expectedAlerts, f.commitOvercommit())
			time.Sleep(5 * time.Second)
			f.store.CompactHistory()
		}
		require.Equal(t, expectedAlerts, f.requireCurrent(testCluster, 1, 0).listAlertVersions())
	})
}
