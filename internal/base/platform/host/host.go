// Package host implements platform.Platform with the operating system's clock, disk and TCP.
package host

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/raftlog/transport"
)

// Host is the running platform of one node.
type Host struct {
	Platform platform.Platform

	loop    *Loop
	network *transport.Network
}

// Start starts the loop and the peer network of the node that owns dataDirectory.
func Start(dataDirectory string, networkOptions transport.Options) (*Host, error) {
	environment := platform.Platform{
		Clock:  clock{},
		Disk:   vfs.Default,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	if err := configureVolatile(&environment, dataDirectory); err != nil {
		return nil, fmt.Errorf("prepare the restart proof: %w", err)
	}
	loop := StartLoop()
	network := transport.Start(loop, networkOptions)
	environment.Loop, environment.Network = loop, network
	return &Host{Platform: environment, loop: loop, network: network}, nil
}

// Stop closes the network and stops the loop. It must not be called on the loop or a worker.
func (h *Host) Stop() {
	h.network.Close()
	h.loop.Stop()
}

type clock struct{}

func (clock) Now() time.Time { return time.Now() }
