// Package clustertest runs the state machines of a cell over one in-memory log, for tests of the code around them.
package clustertest

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// NewInput returns the log entry of actions, with one batch for each epoch.
func NewInput(at time.Time, actions ...action.Action) *cluster.Input {
	byEpoch := map[string][]*action.Action{}
	for index := range actions {
		byEpoch[actions[index].Cluster] = append(byEpoch[actions[index].Cluster], &actions[index])
	}
	input := &cluster.Input{Time: at}
	for _, name := range slices.Sorted(maps.Keys(byEpoch)) {
		input.Batches = append(input.Batches, cluster.NewBatch(name, byEpoch[name]))
	}
	return input
}

// Cell evaluates each entry as soon as it is appended.
type Cell struct {
	Options  cluster.Options
	Clusters map[string]*cluster.Cluster
	// Log has the entries. That of index i is Log[i-1].
	Log       []*cluster.Input
	Configure *cluster.Configure
}

// NewCell returns an empty cell. If options has no Blocks, it gets a store in memory, which needs no Close.
func NewCell(options cluster.Options) *Cell {
	if options.Blocks == nil {
		options.Blocks, _ = cluster.OpenBlockStore("", kv.Options{}) // An empty store in memory always opens.
	}
	return &Cell{Options: options, Clusters: map[string]*cluster.Cluster{}}
}

// Append appends input, and returns the result of each step, cluster by cluster. Both pass through their encodings.
func (c *Cell) Append(input *cluster.Input) (results []*cluster.Result, err error) {
	if input, err = cluster.ParseInput(input.Encode()); err != nil {
		return nil, err
	}
	c.Log = append(c.Log, input)
	if input.Configure != nil && (c.Configure == nil || input.Configure.Supersedes(c.Configure)) {
		c.Configure = input.Configure
	}
	for _, batch := range input.Batches {
		c.ensureCluster(batch.Cluster)
	}
	if input.Lifecycle != nil {
		c.ensureCluster(input.Lifecycle.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(c.Clusters)) {
		if share := input.Select(name); share != nil {
			added, err := Evaluate(c.Clusters[name], uint64(len(c.Log)), share)
			if err != nil {
				return nil, err
			}
			results = append(results, added...)
		}
	}
	return results, nil
}

func (c *Cell) ensureCluster(epochName string) {
	if name, _ := action.SplitEpoch(epochName); c.Clusters[name] == nil {
		c.Clusters[name] = cluster.New(name, c.Configure, c.Options)
	}
}

// Evaluate adds share to target, runs all steps, and returns their results as a node decodes them.
func Evaluate(target *cluster.Cluster, index uint64, share *cluster.Input) (results []*cluster.Result, err error) {
	decoded, err := share.Decode()
	if err != nil {
		return nil, err
	}
	target.AddInput(index, decoded)
	for target.HasWork() {
		steps, err := target.RunSteps(math.MaxInt)
		if err != nil {
			return nil, err
		}
		for stepIndex := range steps {
			result, err := cluster.DecodeResult(steps[stepIndex].Encode())
			if err != nil {
				return nil, err
			}
			results = append(results, result)
		}
	}
	return results, nil
}

// plainMemory is that of actions which the garbage collector frees.
type plainMemory int

func (m plainMemory) MeasureBytes() int { return int(m) }
func (plainMemory) Release()            {}

// GroupActions returns the groups of actions, whose memory is never reused.
func GroupActions(actions []action.Action) []cluster.Group {
	const actionBytes = 400
	return new(cluster.Grouper).GroupActions(actions, plainMemory(len(actions)*actionBytes))
}
