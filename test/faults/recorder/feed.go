package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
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

// addAlert encodes alert as a node does, so that its digest must equal that of the line in every other feed.
func (f *feed) addAlert(alert api.Alert, now time.Duration) error {
	line, err := json.Marshal(alert)
	if err != nil {
		return err
	}
	return f.addLine(line, now)
}

// addLine decodes only the fields before the evidence, which is nine tenths of a line. The digest covers all of it.
func (f *feed) addLine(line []byte, now time.Duration) error {
	head, _, found := bytes.Cut(line, []byte(`,"severity":`))
	if !found {
		return fmt.Errorf("the line %q is no alert", line)
	}
	var alert api.Alert
	if err := json.Unmarshal(append(slices.Clip(head), '}'), &alert); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.alerts = append(f.alerts, history.Alert{
		Seq: alert.Seq, Cluster: alert.Cluster, Version: alert.Version, Rules: alert.Rules,
		Digest: xxh3.Hash(line), ReceivedAt: now,
	})
	return nil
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
