package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTemporaryInstanceKeepsTheFeatureVersionOfItsData(t *testing.T) {
	version, keepsVersion := uint64(FeatureVersion-1), true
	c := startCell(t, 1, func(options *Options) { options.FeatureVersion, options.KeepsFeatureVersion = version, keepsVersion })
	version++
	c.startNodes("n1")
	c.waitUntilReady("n1")
	c.RunFor(3 * time.Second)
	require.EqualValues(t, FeatureVersion-1, c.nodes["n1"].Status().FeatureVersion)

	keepsVersion = false
	c.startNodes("n1")
	c.waitUntil("the version is active", func() bool { return c.nodes["n1"].Status().FeatureVersion == FeatureVersion })
}
