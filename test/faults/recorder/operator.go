package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/faults/history"
)

const (
	listInterval        = 200 * time.Millisecond
	configWriteInterval = 100 * time.Millisecond
	// configWriteTimeout is shorter than the faults, so that writes are abandoned at a node that later returns.
	configWriteTimeout = 500 * time.Millisecond
	// consoleURLPrefix is followed by the number of the write. The cell only prints that URL.
	consoleURLPrefix = "https://console.invalid/"
)

// writeConfig sends the next write to a random node, once. Every fourth write names no revision, and so expects the first.
func (r *Recorder) writeConfig(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, configWriteTimeout)
	defer cancel()
	number, path := len(r.configWrites)+1, "/v1/config"
	if number%4 != 0 {
		revision, err := r.client.GetConfigRevision(ctx)
		if err != nil {
			return err
		}
		path += fmt.Sprintf("?revision=%d", revision)
	}
	settings := maps.Clone(r.settings)
	settings["console_url"] = consoleURLPrefix + strconv.Itoa(number)
	body, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	node := slices.Collect(maps.Values(r.observers))[rand.IntN(len(r.observers))]
	write := history.ConfigWrite{Interval: history.Interval{Start: r.Now()}}
	response, err := node.sendRequest(ctx, http.MethodPut, path, bytes.NewReader(body))
	if err == nil {
		response.Body.Close()
		write.IsAcknowledged = response.StatusCode == http.StatusOK
		write.IsRefused = response.StatusCode == http.StatusConflict || response.StatusCode == http.StatusBadRequest
	}
	write.End = r.Now()
	r.configWrites = append(r.configWrites, write)
	return err
}

func (o *observer) recordConfig(ctx context.Context) error {
	start := o.recorder.Now()
	var settings struct {
		ConsoleURL string `json:"console_url"`
	}
	if err := o.readDocument(ctx, "/v1/config", &settings); err != nil {
		return err
	}
	number, _ := strconv.Atoi(strings.TrimPrefix(settings.ConsoleURL, consoleURLPrefix)) // It is 0 before the first write.
	o.record.ConfigReads = append(o.record.ConfigReads, history.ConfigRead{Interval: history.Interval{Start: start, End: o.recorder.Now()}, Number: number})
	return nil
}

func (o *observer) recordNewestAlert(ctx context.Context) error {
	start := o.recorder.Now()
	var alert api.Alert
	if err := o.readDocument(ctx, "/v1/alerts?newest=1", &alert); err != nil {
		return err
	}
	o.record.FeedReads = append(o.record.FeedReads, history.FeedRead{Interval: history.Interval{Start: start, End: o.recorder.Now()}, Seq: alert.Seq})
	return nil
}

func (o *observer) recordIncidents(ctx context.Context) error {
	return recordBreachList(ctx, o, "/v1/incidents", &o.record.IncidentReads, func(incident api.Incident) string { return incident.ID })
}

func (o *observer) recordFindings(ctx context.Context) error {
	return recordBreachList(ctx, o, "/v1/findings", &o.record.FindingReads, func(finding api.Finding) string { return finding.Subject.Node })
}

func recordBreachList[Line any](ctx context.Context, o *observer, path string, reads *[]history.ListRead, getItem func(Line) string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	read := history.ListRead{Interval: history.Interval{Start: o.recorder.Now()}}
	err := o.readLines(ctx, path+"?cluster="+history.BreachCluster, func(encoded []byte) error {
		var line Line
		err := json.Unmarshal(encoded, &line)
		read.Items = append(read.Items, getItem(line))
		return err
	})
	if err == nil {
		read.End = o.recorder.Now()
		*reads = append(*reads, read)
	}
	return err
}
