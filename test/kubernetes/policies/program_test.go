package policies_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
)

// Cilium, netpol-analyzer and Plimsoll need incompatible versions of Kubernetes' libraries. So each oracle is a program in a module
// of its own, which reads requests from its standard input and writes one response for each.

var programDirectory = flag.String("oracles", "", "the directory with the programs cilium and analyzer, which make test-policies builds")

type request struct {
	Namespaces map[string]*corev1.Namespace
	Pods       []*corev1.Pod
	Policies   []object
	// Change is one more policy, whose addition the program times.
	Change object `json:",omitempty"`
	// Pairs has the indexes in Pods of a subject and a peer.
	Pairs [][2]int
	Ports []port
}

type response struct {
	// Allowed has the subject's result for each pair, direction and port, in that order: 1 or 0.
	Allowed        string
	ChangeDuration time.Duration
}

// programPool has the idle processes of one program.
type programPool chan func(request) response

func newProgramPool(t testing.TB, name string) programPool {
	if *programDirectory == "" {
		t.Skip("-oracles is not set: run make test-policies")
	}
	pool := make(programPool, runtime.GOMAXPROCS(0))
	for range cap(pool) {
		command := exec.Command(filepath.Join(*programDirectory, name))
		command.Stderr, command.Env = os.Stderr, append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
		input, err := command.StdinPipe()
		require.NoError(t, err)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		t.Cleanup(func() {
			assert.NoError(t, input.Close())
			assert.NoError(t, command.Wait())
		})
		encoder, decoder := json.NewEncoder(input), json.NewDecoder(output)
		pool <- func(r request) (answer response) {
			requireNoError(encoder.Encode(r))
			requireNoError(decoder.Decode(&answer))
			return answer
		}
	}
	return pool
}

func (pool programPool) sendRequest(r request) response {
	send := <-pool
	defer func() { pool <- send }()
	return send(r)
}

func newRequest(u *universe, policies []object) request {
	r := request{Namespaces: map[string]*corev1.Namespace{}, Policies: policies, Ports: ports}
	for _, member := range u.endpoints {
		r.Namespaces[member.namespace.Name], r.Pods = member.namespace, append(r.Pods, member.pod)
	}
	return r
}

func (pool programPool) newDecider(u *universe, policies []object) decider {
	r, offsets := newRequest(u, policies), map[[2]int]int{}
	for _, name := range tenantNames {
		for _, subject := range u.byNamespace[name] {
			for _, peer := range u.endpoints {
				if pair := [2]int{subject.index, peer.index}; peer.namespace != subject.namespace {
					offsets[pair], r.Pairs = len(r.Pairs)*2*len(ports), append(r.Pairs, pair)
				}
			}
		}
	}
	allowed := pool.sendRequest(r).Allowed
	return func(d direction, subject, peer endpoint, portIndex int) bool {
		return allowed[offsets[[2]int{subject.index, peer.index}]+int(d)*len(ports)+portIndex] == '1'
	}
}
