package fleet

import (
	"slices"
	"sync"
	"time"
)

const (
	// rateWindow is the time between two calls of inputRates.record.
	rateWindow = 5 * time.Second
	// rateWindowCount windows make a rate. It is their median, so one snapshot, move or pause does not count.
	rateWindowCount = 3
)

// inputRates estimates the weight of each cluster's input per second. It is safe for concurrent use.
type inputRates struct {
	mutex      sync.Mutex
	recordedAt time.Time
	clusters   map[string]inputHistory
}

type inputHistory struct {
	inputBytes int64
	// rates has those of the newest windows, oldest first.
	rates []int64
}

// record takes the counter of each cluster at now. A counter that has fallen belongs to a cluster that was loaded again.
func (r *inputRates) record(now time.Time, inputBytes map[string]int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clusters := make(map[string]inputHistory, len(inputBytes))
	for name, counter := range inputBytes {
		history, isKnown := r.clusters[name]
		if isKnown && counter >= history.inputBytes {
			history.rates = append(history.rates, int64(float64(counter-history.inputBytes)/now.Sub(r.recordedAt).Seconds()))
			history.rates = history.rates[max(0, len(history.rates)-rateWindowCount):]
		}
		history.inputBytes = counter
		clusters[name] = history
	}
	r.clusters = clusters
	r.recordedAt = now
}

// findRate reports false until the cluster name has been in this cell for rateWindowCount windows.
func (r *inputRates) findRate(name string) (rate int64, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	rates := r.clusters[name].rates
	if len(rates) < rateWindowCount {
		return 0, false
	}
	return slices.Sorted(slices.Values(rates))[rateWindowCount/2], true
}
