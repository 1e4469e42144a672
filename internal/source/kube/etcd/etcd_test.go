package etcd

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	resourcev1 "k8s.io/api/resource/v1"
	resourcev1beta1 "k8s.io/api/resource/v1beta1"
	resourcev1beta2 "k8s.io/api/resource/v1beta2"
	"k8s.io/apimachinery/pkg/api/equality"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

func TestVerifyVersionRefusesUnsoundProgressNotifications(t *testing.T) {
	for _, serverVersion := range []string{"3.4.36", "3.5.18", "3.6.0", "3.7.0-rc.0", "4.0.0"} {
		require.NoError(t, verifyVersion(serverVersion))
	}
	for _, serverVersion := range []string{"3.3.27", "3.4.16", "3.4.30", "3.4.35", "3.5.0", "3.5.12", "3.5.17", "unknown"} {
		require.ErrorIs(t, verifyVersion(serverVersion), stream.ErrUnsupported, serverVersion)
	}
}

func TestDecodeObjectConvertsEveryStorageVersion(t *testing.T) {
	expected := kubetest.NewSlice("node", map[string]string{"a": "60Gi"})
	storedObjects := []runtime.Object{expected, &resourcev1beta1.ResourceSlice{}, &resourcev1beta2.ResourceSlice{}}
	for _, stored := range storedObjects[1:] {
		require.NoError(t, getConversions().Convert(expected, stored, nil))
	}
	encoder := runtime.WithVersionEncoder{Encoder: protobuf.NewSerializer(scheme.Scheme, scheme.Scheme), ObjectTyper: scheme.Scheme}
	for _, stored := range storedObjects {
		value, err := runtime.Encode(encoder, stored)
		require.NoError(t, err)
		decoded, err := decodeObject(commit.ResourceSlices, &mvccpb.KeyValue{Value: value, ModRevision: 7})
		require.NoError(t, err)
		require.True(t, equality.Semantic.DeepEqual(expected.Spec, decoded.(*resourcev1.ResourceSlice).Spec), "%T", stored)
		require.Equal(t, "7", decoded.GetResourceVersion())
	}
}

func TestDecodeObjectRefusesUnreadableValues(t *testing.T) {
	for value, expectedMessage := range map[string]string{"k8s:enc:aescbc:v1:key:": "encrypted at rest", "k8s\x00\xff": "decode key"} {
		_, err := decodeObject(commit.Pods, &mvccpb.KeyValue{Value: []byte(value)})
		require.ErrorIs(t, err, stream.ErrUnsupported)
		require.ErrorContains(t, err, expectedMessage)
	}
}
