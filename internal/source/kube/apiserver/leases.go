package apiserver

import (
	"context"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// ReadLeaseDigest implements commit.LeaseSource.
func (s *Source) ReadLeaseDigest(ctx context.Context, revision int64) (digest uint64, err error) {
	switch isShared, err := s.compareSequences(ctx, commit.Leases); {
	case apierrors.IsForbidden(err), apierrors.IsNotFound(err):
		return 0, nil
	case !isShared:
		return 0, err
	}
	request := listRequest{kind: commit.Leases, namespace: metav1.NamespaceSystem, revision: revision, limit: commit.Leases.GetPageSize()}
	err = s.listPages(ctx, request, func(lease commit.Object) { digest += commit.HashLease(lease) })
	if apierrors.IsForbidden(err) || isExpired(err) {
		return 0, nil
	}
	return digest, err
}

// SharesRevisions implements backfill.SharingStore.
func (s *Source) SharesRevisions(ctx context.Context, kind *commit.Kind) bool {
	isShared, _ := s.compareSequences(ctx, kind)
	return isShared
}

// compareSequences returns false if the API server stores kind in another etcd than pods.
func (s *Source) compareSequences(ctx context.Context, kind *commit.Kind) (isShared bool, err error) {
	var sequence sequenceCheck
	for _, probed := range []*commit.Kind{commit.Pods, kind, commit.Pods} {
		revision, err := s.readKindRevision(ctx, probed)
		if err != nil || sequence.addReading(probed, revision) != nil {
			return false, err
		}
	}
	return true, nil
}
