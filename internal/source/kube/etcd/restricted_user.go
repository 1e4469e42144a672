package etcd

import (
	"context"
	"errors"
	"fmt"
	"path"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// VerifySecretsAreDenied fails unless etcd refuses to let the client read Secrets. It reads none.
func (s *Source) VerifySecretsAreDenied(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	// No object has the prefix itself as its key.
	prefix := path.Join("/", s.options.Prefix, "secrets") + "/"
	switch _, err := s.members.readKeys(ctx, prefix, clientv3.WithSerializable()); {
	case errors.Is(err, rpctypes.ErrPermissionDenied):
		return nil
	case err != nil:
		return fmt.Errorf("read %s from etcd at %v: %w", prefix, s.options.Endpoints, err)
	default:
		return fmt.Errorf("the etcd client may read the Secrets under %s; enable etcd's authentication, and create its user with deploy/etcd/create-reader.sh, or pass --etcd-refuse-secret-access=false", prefix)
	}
}
