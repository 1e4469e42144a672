package pipeline

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// DefaultManyClusterCount is the default of Options.ManyClusterCount. The runners of fewer clusters stay in the CPU cache.
const DefaultManyClusterCount = 128

// prefetchedRunnerCount is how many runners are loaded into the CPU cache together.
const prefetchedRunnerCount = 8

// HasManyClusters reports whether the pipeline has at least Options.ManyClusterCount clusters.
func (p *Pipeline) HasManyClusters() bool { return len(p.runners) >= p.options.ManyClusterCount }

// getRunner returns the runner of name, which it creates if necessary.
func (p *Pipeline) getRunner(name string) *runner {
	r := p.runners[name]
	if r == nil {
		name = strings.Clone(name)
		r = newRunner(p, name)
		p.runnersMutex.Lock()
		p.runners[name] = r
		p.runnersMutex.Unlock()
		p.sortedRunners = nil
		r.dispatcher.runners = append(r.dispatcher.runners, r)
	}
	return r
}

// listRunners returns the runners by name. The caller must not modify the list.
func (p *Pipeline) listRunners() []*runner {
	if p.sortedRunners == nil {
		p.sortedRunners = slices.SortedFunc(maps.Values(p.runners), func(a, b *runner) int { return strings.Compare(a.name, b.name) })
	}
	return p.sortedRunners
}

// findRunners looks up count names, which takes three cache misses each, on any goroutine. locate returns a name, and where
// to store its runner or nil. The name becomes the runner's own string, so that later comparisons need not read it.
func (p *Pipeline) findRunners(count int, locate func(index int) (name *string, target **runner)) {
	p.runnersMutex.RLock()
	defer p.runnersMutex.RUnlock()
	for index := range count {
		name, target := locate(index)
		if *target = p.runners[*name]; *target != nil {
			*name = (*target).name
		}
	}
}

// ensureRunner takes what findRunners has found for name.
func (p *Pipeline) ensureRunner(found *runner, name string) *runner {
	if found != nil {
		return found
	}
	return p.getRunner(name)
}

// prefetchRunners yields the indexes below count, each some time after it has begun to load the runner that getRunner
// returns for it, if any. With 10,000 clusters the loop otherwise spends most of its time waiting for memory.
func (p *Pipeline) prefetchRunners(count int, getRunner func(index int) *runner) iter.Seq[int] {
	return func(yield func(int) bool) {
		prefetchedCount := 0
		if !p.HasManyClusters() {
			prefetchedCount = count
		}
		for index := range count {
			if index%prefetchedRunnerCount == 0 {
				for ; prefetchedCount < min(index+2*prefetchedRunnerCount, count); prefetchedCount++ {
					if r := getRunner(prefetchedCount); r != nil {
						store.Prefetch(&p.prefetcher, r)
					}
				}
				p.prefetcher.Flush()
			}
			if !yield(index) {
				return
			}
		}
	}
}
