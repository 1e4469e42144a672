// Command fill fills the verdict store of a restored data directory to the default retention limits, through the store's
// own writer, for measuring catch-up. The store must have some alerts, which it copies with other IDs.
//
// The result depends only on the backup and the flags, so each node of a cell can fill its own directory.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

const (
	storeName = "verdicts"
	// resultActionCount actions make one result, and one block of the store.
	resultActionCount = 1024
	// actionInterval is that of the reference load.
	actionInterval = time.Second / 30_000
)

func main() {
	dataDirectory := flag.String("data-dir", "", "directory that plimsoll restore has written")
	clusterCount := flag.Int("clusters", 60, "number of retired clusters that get the verdicts, with Zipf sizes")
	fraction := flag.Float64("fraction", 1, "share of the size limits to fill")
	flag.Parse()
	if err := fillDirectory(*dataDirectory, *clusterCount, *fraction); err != nil {
		log.Fatal(err)
	}
}

// fillDirectory replaces the only checkpoint of dataDirectory with one that has the same position and a full store.
func fillDirectory(dataDirectory string, clusterCount int, fraction float64) error {
	checkpoints, err := checkpoint.OpenDirectory(vfs.Default, filepath.Join(dataDirectory, "checkpoints"))
	if err != nil {
		return err
	}
	source := checkpoints.Newest()
	if source == nil {
		return fmt.Errorf("%s has no checkpoint", dataDirectory)
	}
	disk, liveDirectory := checkpoint.NewTableFS(vfs.Default, source), filepath.Join(dataDirectory, "live")
	store, err := verdict.Open(filepath.Join(source.Path, storeName), verdict.Options{
		Storage: kv.Options{FS: disk, Directory: filepath.Join(liveDirectory, storeName)}, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	if err := fillStore(store, clusterCount, fraction); err != nil {
		return err
	}
	writer, err := checkpoints.NewWriter(disk)
	if err != nil {
		return err
	}
	for _, file := range source.Files {
		if !strings.HasPrefix(file.Path, storeName+"/") {
			err = cmp.Or(err, writer.LinkFile(source, file.Path))
		}
	}
	frozen, freezeErr := store.Freeze()
	if err := cmp.Or(err, freezeErr); err != nil {
		return err
	}
	if err := writer.WriteStore(storeName, frozen); err != nil {
		return err
	}
	filled, err := writer.Commit(source.Manifest)
	if err != nil {
		return err
	}
	usage := store.Usage()
	log.Printf("verdicts: %d MiB; alerts: %d MiB; on disk: %d MiB",
		usage.Verdicts.RetainedBytes>>20, usage.Alerts.RetainedBytes>>20, filled.CountDirectoryBytes(storeName)>>20)
	return errors.Join(store.Close(), checkpoints.Delete(source), os.RemoveAll(liveDirectory))
}

// fillStore adds alerts at the rate at which both limits are reached together. Versions are as sparse as a scheduler's.
func fillStore(store *verdict.Store, clusterCount int, fraction float64) error {
	templates, err := store.ListAlerts(api.AlertQuery{Limit: 10_000})
	if err != nil || len(templates) == 0 {
		return cmp.Or(err, errors.New("the store has no alert to copy"))
	}
	random := rand.New(rand.NewPCG(1, 2))
	clusters, ends := rand.NewZipf(random, 1.1, 1, uint64(clusterCount-1)), make([]int64, clusterCount)
	evaluated, now := make([]int64, resultActionCount), time.Unix(0, 0)
	measureShare := func(usage verdict.LogicalUsage) float64 {
		return float64(usage.RetainedBytes+usage.EvictedBytes) / float64(usage.LimitBytes)
	}
	for usage := store.Usage(); measureShare(usage.Verdicts) < fraction; usage = store.Usage() {
		number := clusters.Uint64()
		for index := range evaluated {
			ends[number] += 1 + int64(random.Uint64()%9)
			evaluated[index] = ends[number]
		}
		outcome := cluster.EpochOutcome{
			Cluster: fmt.Sprint("history-", number), Evaluated: evaluated,
			State: cluster.ChainState{End: ends[number], Highest: ends[number], Retired: true},
		}
		for index := 0; index < 2 && measureShare(usage.Alerts) < measureShare(usage.Verdicts); index++ {
			alert := templates[random.IntN(len(templates))]
			alert.Cluster, alert.Version = outcome.Cluster, evaluated[index]
			alert.ID = action.FormatID(alert.Cluster, alert.Version)
			outcome.Alerts = append(outcome.Alerts, alert)
		}
		now = now.Add(resultActionCount * actionInterval)
		if _, err := store.Apply(&cluster.Result{Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{outcome}}}, now); err != nil {
			return err
		}
	}
	return nil
}
