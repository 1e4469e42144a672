package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

const (
	statusPollInterval = 5 * time.Millisecond
	// progressTimeout is how long WaitUntilChecked waits for a cluster's checked version to change.
	progressTimeout  = time.Minute
	verdictsPerQuery = 200_000
	// maxSingleStatusQueries is the number of clusters up to which each one's status is queried by itself.
	maxSingleStatusQueries = 100
)

func fetchClusterStatus(ctx context.Context, cell *client.Client, cluster string) (api.ClusterStatus, error) {
	status, err := cell.ClusterStatus(ctx, cluster)
	return status.IndexNewestEpochs()[cluster], err
}

// fetchAllStatuses saves a fleet of many clusters a query for each. isComplete is false if the fleet is small, if the
// query fails, or if other cells can have some of the clusters.
func fetchAllStatuses(ctx context.Context, cell *client.Client, fleet *simulator.Fleet) (statuses map[string]api.ClusterStatus, isComplete bool) {
	if len(fleet.Clusters) <= maxSingleStatusQueries {
		return nil, false
	}
	status, err := cell.Status(ctx)
	if err != nil || !status.Ready {
		return nil, false
	}
	cellMap, err := cell.CellMap(ctx)
	return status.IndexNewestEpochs(), err == nil && len(cellMap.Cells) == 0
}

// CheckClustersAreNew fails if cell already has a cluster with the name of one of fleet's, whose history the
// simulated actions would contradict.
func CheckClustersAreNew(ctx context.Context, cell *client.Client, fleet *simulator.Fleet) error {
	statuses, isComplete := fetchAllStatuses(ctx, cell, fleet)
	for _, cluster := range fleet.Clusters {
		status, err := statuses[cluster.Name], error(nil)
		if !isComplete {
			status, err = fetchClusterStatus(ctx, cell, cluster.Name)
		}
		if err != nil {
			return err
		}
		if status.Cluster != "" {
			return fmt.Errorf("the cell already has a cluster named %s: choose another --cluster-prefix", cluster.Name)
		}
	}
	return nil
}

// WaitUntilChecked waits until cell has evaluated every action that fleet has generated, and answers queries.
func WaitUntilChecked(ctx context.Context, cell *client.Client, fleet *simulator.Fleet) error {
	var statuses map[string]api.ClusterStatus
	isComplete := true
	for _, cluster := range fleet.Clusters {
		if statuses[cluster.Name].CheckedVersion >= max(1, cluster.LastVersion()) {
			continue
		}
		if err := waitForVersion(ctx, cell, cluster.Name, cluster.LastVersion()); err != nil {
			return err
		}
		if isComplete {
			statuses, isComplete = fetchAllStatuses(ctx, cell, fleet)
		}
	}
	return nil
}

func waitForVersion(ctx context.Context, cell *client.Client, cluster string, version int64) error {
	checkedVersion, progressTime := int64(0), time.Now()
	for {
		cellStatus, err := cell.ClusterStatus(ctx, cluster)
		status := cellStatus.IndexNewestEpochs()[cluster]
		switch {
		case status.CheckedVersion >= version && cellStatus.Ready:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case status.CheckedVersion > checkedVersion:
			checkedVersion, progressTime = status.CheckedVersion, time.Now()
		case time.Since(progressTime) > progressTimeout:
			return errors.Join(err, fmt.Errorf("cluster %s stayed at checked version %d of %d for %v (reason %q)",
				cluster, checkedVersion, version, progressTimeout, status.Reason))
		}
		time.Sleep(statusPollInterval)
	}
}

// VerifyVerdicts reads every verdict of the fleet's clusters from cell, and returns a difference from the ground
// truth as an error.
func VerifyVerdicts(ctx context.Context, cell *client.Client, fleet *simulator.Fleet) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, cluster := range fleet.Clusters {
		next := verdictQuery{cluster: cluster.Name, from: 1}
		for expected := range cluster.Expectations() {
			next.expected = append(next.expected, expected)
			if len(next.expected) == verdictsPerQuery || expected.Version == cluster.LastVersion() {
				query := next
				group.Go(func() error { return query.verify(ctx, cell) })
				next.from, next.expected = expected.Version+1, nil
			}
		}
	}
	return group.Wait()
}

type verdictQuery struct {
	cluster  string
	from     int64
	expected []simulator.Expectation
}

func (q verdictQuery) verify(ctx context.Context, cell *client.Client) error {
	to := q.expected[len(q.expected)-1].Version
	body, err := cell.Download(ctx, q.cluster, fmt.Sprintf("/v1/verdicts?cluster=%s&from=%d&to=%d", q.cluster, q.from, to))
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewScanner(bufio.NewReaderSize(body, 1<<18))
	linePrefix := slices.Grow([]byte(`{"id":"`+q.cluster+":"), 64)
	for _, expected := range q.expected {
		if !lines.Scan() {
			return errors.Join(lines.Err(), fmt.Errorf("action %s has no verdict", action.FormatID(q.cluster, expected.Version)))
		}
		// Decoding every line would take longer than the load itself.
		safeLine := append(strconv.AppendInt(linePrefix, expected.Version, 10), `","verdict":"safe"}`...)
		if expected.Outcome == api.OutcomeSafe && bytes.Equal(lines.Bytes(), safeLine) {
			continue
		}
		if err := q.compareLine(lines.Bytes(), expected); err != nil {
			return err
		}
	}
	if lines.Scan() {
		return fmt.Errorf("unexpected verdict %q", lines.Bytes())
	}
	return lines.Err()
}

func (q verdictQuery) compareLine(line []byte, expected simulator.Expectation) error {
	var actual api.Verdict
	id := action.FormatID(q.cluster, expected.Version)
	if json.Unmarshal(line, &actual) != nil || actual.ID != id || actual.Verdict != expected.Outcome || !slices.Equal(actual.Rules, expected.Rules) {
		return fmt.Errorf("verdict is %#q, expected %s %s %v", line, id, expected.Outcome, expected.Rules)
	}
	return nil
}
