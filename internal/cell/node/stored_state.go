package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/migrate"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// The entries of a checkpoint, besides the files of its clusters. docs/internals/formats/checkpoint.md describes them.
const (
	stateFileName         = "state.json"
	blocksDirectoryName   = "blocks"
	verdictsDirectoryName = "verdicts"
)

// storage connects one pipeline with the disk.
type storage struct {
	// base is the checkpoint that the pipeline was loaded from or last wrote, or nil. Only its cluster files are usable
	// with the live block store. It is used on the loop only.
	base *checkpoint.Checkpoint
	// isBaseUsable is false if base is legacy or has a damaged file. Every cluster must then be written again.
	isBaseUsable bool
	// isMigrated says that the pipeline started from a migration, which a restart repeats until it has a checkpoint.
	isMigrated bool
	// isRepaired says that the stores lack no history, and would not if they were loaded from base again.
	isRepaired bool
	disk       *checkpoint.TableFS
	log        *carryingLog
}

func (e *environment) newStorage(source *checkpoint.Checkpoint) *storage {
	return &storage{
		base: source, isBaseUsable: source != nil && !source.IsLegacy(),
		disk: checkpoint.NewTableFS(e.Disk, source), log: &carryingLog{Set: e.log, loop: e.Loop},
	}
}

// findBaseFile returns the cluster name in base, if its file can be used.
func (s *storage) findBaseFile(name string) (checkpoint.Cluster, bool) {
	if !s.isBaseUsable {
		return checkpoint.Cluster{}, false
	}
	return s.base.FindCluster(name)
}

func (e *environment) buildLiveOptions(target *storage, name string) kv.Options {
	options := e.buildStorageOptions(name)
	options.FS = target.disk
	return options
}

func (e *environment) buildVerdictOptions(target *storage) verdict.Options {
	return verdict.Options{Storage: e.buildLiveOptions(target, verdictsDirectoryName), Logger: e.logger}
}

// getStorePath returns "", which opens an empty store, if source is nil.
func (e *environment) getStorePath(source *checkpoint.Checkpoint, name string) string {
	if source == nil {
		return ""
	}
	return e.Disk.PathJoin(source.Path, name)
}

// loadState runs on a worker, and opens target.base. After an error the caller closes the stores that are set.
func (e *environment) loadState(target *storage, options cluster.Options, preloaded preloadedClusters) (initial pipeline.Initial, err error) {
	source := target.base
	initial.Blocks, err = cluster.OpenBlockStore(e.getStorePath(source, blocksDirectoryName), e.buildLiveOptions(target, blocksDirectoryName))
	if err != nil {
		return initial, err
	}
	var loads errgroup.Group
	loads.SetLimit(runtime.GOMAXPROCS(0) + 1)
	if e.options.InMemoryStores {
		loads.SetLimit(1) // A simulated disk needs its calls in a fixed order.
	}
	loads.Go(func() (err error) {
		initial.Verdicts, err = verdict.Open(e.getStorePath(source, verdictsDirectoryName), e.buildVerdictOptions(target))
		return err
	})
	if source != nil {
		options.Blocks = initial.Blocks
		initial.Clusters = e.startClusterLoads(&loads, source, options, preloaded)
	}
	if err := loads.Wait(); err != nil || source == nil {
		return initial, err
	}
	saved, err := e.readSavedState(source)
	if err != nil {
		return initial, err
	}
	initial.Control = saved.Control
	initial.Logs = saved.Logs
	initial.Volume = pipeline.Volume(source.Volume)
	target.log.carried, err = e.readCarriedInput(source)
	return initial, err
}

func closeStores(initial pipeline.Initial) (err error) {
	if initial.Blocks != nil {
		err = initial.Blocks.Close()
	}
	if initial.Verdicts != nil {
		err = errors.Join(err, initial.Verdicts.Close())
	}
	return err
}

func (e *environment) readSavedState(source *checkpoint.Checkpoint) (saved savedState, err error) {
	err = e.checkpoints.ReadFile(source, stateFileName, func(input io.Reader) error { return json.NewDecoder(input).Decode(&saved) })
	if err == nil && len(saved.Logs) != len(source.Positions.Groups)-1 {
		err = fmt.Errorf("%s has %d action logs, expected %d", stateFileName, len(saved.Logs), len(source.Positions.Groups)-1)
	}
	return saved, err
}

// startClusterLoads returns the list that loads fills. The largest file comes first, since it would otherwise end alone.
func (e *environment) startClusterLoads(loads *errgroup.Group, source *checkpoint.Checkpoint, options cluster.Options, preloaded preloadedClusters) []pipeline.LoadedCluster {
	loaded := make([]pipeline.LoadedCluster, len(source.Clusters))
	// files has the zero value for a packed cluster, which is small and not preloaded.
	files, order := make([]checkpoint.File, len(loaded)), make([]int, len(loaded))
	for index, listed := range source.Clusters {
		if !listed.IsPacked() {
			files[index], _ = source.FindFile(listed.GetPath())
		}
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(files[b].Size, files[a].Size) })
	for _, index := range order {
		loads.Go(func() (err error) {
			if decoded := preloaded[files[index]]; decoded != nil {
				loaded[index].CoveredIndex = source.Clusters[index].CoveredIndex
				loaded[index].Cluster, err = decoded.Attach(options.Blocks)
			} else {
				loaded[index], err = e.loadCluster(source, source.Clusters[index], options)
			}
			return err
		})
	}
	return loaded
}

func (e *environment) loadCluster(source *checkpoint.Checkpoint, listed checkpoint.Cluster, options cluster.Options) (pipeline.LoadedCluster, error) {
	loaded := pipeline.LoadedCluster{CoveredIndex: listed.CoveredIndex}
	err := e.checkpoints.ReadCluster(source, listed, func(input io.Reader) (err error) {
		loaded.Cluster, err = cluster.Load(input, options)
		return err
	})
	return loaded, err
}

func (e *environment) readClusterHeader(source *checkpoint.Checkpoint, listed checkpoint.Cluster) (cluster.Header, error) {
	path := e.Disk.PathJoin(source.Path, listed.GetPath())
	file, err := e.Disk.Open(path)
	if err != nil {
		return cluster.Header{}, err
	}
	defer file.Close()
	input := io.Reader(file)
	if listed.IsPacked() {
		input = io.NewSectionReader(file, listed.Packed.Offset, listed.Packed.Size)
	}
	header, err := cluster.ReadHeader(input)
	if err != nil {
		return header, fmt.Errorf("read %s: %w", path, err)
	}
	return header, nil
}

// checkStoredFormats tells options the newest checkpoint, unless that needs another release or other options. The log
// writes from its start on, and a peer's checkpoint could then replace this one, so the check comes first.
func (n *Node) checkStoredFormats(options *replica.Options) error {
	newest := n.checkpoints.Newest()
	if newest == nil {
		return nil
	}
	if shardCount := len(newest.Positions.Groups) - 1; shardCount != n.options.Routing.ShardCount {
		return fmt.Errorf("shard count is %d, but the data directory has %d", n.options.Routing.ShardCount, shardCount)
	}
	// The loader deals with damage.
	if err := n.readFormats(newest); errors.Is(err, codec.ErrUnsupportedFormat) {
		return err
	}
	options.Checkpoint = newest.Positions
	return nil
}

// readFormats also passes the epochs in the headers of the cluster files, and in the carried input, to the status.
func (n *Node) readFormats(source *checkpoint.Checkpoint) error {
	if source.IsLegacy() {
		return migrate.CheckFormats(n.Disk, source)
	}
	err := errors.Join(
		cluster.CheckBlockStoreFormat(n.Disk, n.getStorePath(source, blocksDirectoryName)),
		verdict.CheckFormat(n.Disk, n.getStorePath(source, verdictsDirectoryName)))
	for index := 0; err == nil && index < len(source.Clusters); index++ {
		var header cluster.Header
		header, err = n.readClusterHeader(source, source.Clusters[index])
		n.logged.addHeader(source.Clusters[index], header)
	}
	carried, _ := n.readCarriedInput(source) // The loader reports the error.
	for group := 1; group < len(carried); group++ {
		n.logged.addEntries(group, carried[group].entries, true)
	}
	n.logged.publishVersions()
	return err
}

// hasSaved reports whether base has a file of the cluster name, usable or not. The log may then lack its first input.
func (s *storage) hasSaved(name string) bool {
	if s.base == nil {
		return false
	}
	_, found := s.base.FindCluster(name)
	return found
}
