package recorder

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/faults/history"
)

// feed collects every alert that one reader receives, repeated ones too.
type feed struct {
	mutex  sync.Mutex
	alerts []history.Alert
}

func (f *feed) addAlert(alert api.Alert, now time.Duration) error {
	encoded, err := json.Marshal(alert)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.alerts = append(f.alerts, history.Alert{
		Seq: alert.Seq, Cluster: alert.Cluster, Version: alert.Version, Rules: alert.Rules,
		Digest: xxh3.Hash(encoded), ReceivedAt: now,
	})
	return err
}

func (f *feed) getLastSeq() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.alerts) == 0 {
		return 0
	}
	return f.alerts[len(f.alerts)-1].Seq
}

func (f *feed) waitForAlerts(ctx context.Context, name string, alertCount int) error {
	return retryCall(ctx, func() error {
		if seq := f.getLastSeq(); seq < uint64(alertCount) {
			return fmt.Errorf("%s is at seq %d, expected %d", name, seq, alertCount)
		}
		return nil
	})
}
