package main

import (
	"cmp"
	"encoding/gob"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"sigs.k8s.io/yaml"

	"github.com/to-harbor/plimsoll/test/faults/history"
)

// fault is one item of the --faults file.
type fault struct {
	Name string `json:"name"`
	// Start and End are Unix times in seconds.
	Start float64 `json:"start"`
	End   float64 `json:"end"`
	// NodeCount is the number of nodes that the fault affects. The default is 1.
	NodeCount int `json:"node_count"`
	// P99Milliseconds and MaxMilliseconds bound the alert latency from Start to End, unless they are 0.
	P99Milliseconds int `json:"p99_ms"`
	MaxMilliseconds int `json:"max_ms"`
	// NoQuorum says that every node runs, but that none has a quorum.
	NoQuorum bool `json:"no_quorum"`
	// NoQuorumNodes says the same of only these nodes, each named by its URL in --server of `record`.
	NoQuorumNodes []string `json:"no_quorum_nodes"`
	// CellDown says that every node stopped between Start and End.
	CellDown bool `json:"cell_down"`
	// IsUpgrade says that the nodes ran release 0.1.0 until Start, whose lists could be stale.
	IsUpgrade bool `json:"upgrade"`
}

func newCheckCommand() *cobra.Command {
	var faultsPath string
	command := &cobra.Command{
		Use:   "check --faults FAULTS FILE",
		Short: "Check the history in FILE, and print the alert latency around each fault",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			faults, err := readFaults(faultsPath)
			if err != nil {
				return fmt.Errorf("--faults: %w", err)
			}
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			var recorded history.History
			if err := gob.NewDecoder(file).Decode(&recorded); err != nil {
				return fmt.Errorf("decode %s: %w", file.Name(), err)
			}
			var expectations history.Expectations
			for _, injected := range faults {
				if injected.IsUpgrade {
					expectations.UpgradeEnd = injected.getInterval(&recorded).End
				}
				if injected.CellDown {
					injected.printFirstAlertDelay(&recorded)
				} else if err := injected.addExpectations(&recorded, &expectations); err != nil {
					return fmt.Errorf("--faults: %w", err)
				}
			}
			return checkHistory(&recorded, expectations)
		},
	}
	command.Flags().StringVar(&faultsPath, "faults", "", "YAML `file` that lists the injected faults (see docs/internals/testing.md)")
	cobra.CheckErr(command.MarkFlagRequired("faults"))
	return command
}

func readFaults(path string) (faults []fault, err error) {
	content, err := os.ReadFile(path)
	if err == nil {
		err = yaml.UnmarshalStrict(content, &faults)
	}
	return faults, err
}

func (f fault) getInterval(recorded *history.History) history.Interval {
	convertTime := func(seconds float64) time.Duration { return time.UnixMilli(int64(seconds * 1000)).Sub(recorded.Start) }
	return history.Interval{Start: convertTime(f.Start), End: convertTime(f.End)}
}

// printFirstAlertDelay prints the time from Start until the failover feed delivered an alert that was due after End.
func (f fault) printFirstAlertDelay(recorded *history.History) {
	interval := f.getInterval(recorded)
	for _, alert := range recorded.FailoverAlerts {
		if cluster := recorded.Clusters[alert.Cluster]; cluster != nil && cluster.DueTimes[alert.Version] > interval.End {
			fmt.Printf("restart: %s | first new alert after %d ms\n", f.Name, (alert.ReceivedAt - interval.Start).Milliseconds())
			return
		}
	}
	fmt.Printf("restart: %s | no new alert\n", f.Name)
}

func (f fault) addExpectations(recorded *history.History, expectations *history.Expectations) error {
	interval, noQuorumNodes := f.getInterval(recorded), f.NoQuorumNodes
	recordedNodes := slices.Sorted(maps.Keys(recorded.Nodes))
	if f.NoQuorum {
		noQuorumNodes = recordedNodes
	}
	for _, node := range noQuorumNodes {
		if !slices.Contains(recordedNodes, node) {
			return fmt.Errorf("no_quorum_nodes of %q has %q, expected one of %q", f.Name, node, recordedNodes)
		}
	}
	if len(noQuorumNodes) > 0 {
		expectations.UncheckedPeriods = append(expectations.UncheckedPeriods, history.UncheckedPeriod{
			Name: f.Name, Interval: interval, Delay: history.NoQuorumDelay, Nodes: noQuorumNodes,
		})
		return nil
	}
	expectations.LatencyLimits = append(expectations.LatencyLimits, history.LatencyLimit{
		Name:      f.Name,
		Selection: history.Selection{Interval: interval, FeedCount: max(1, len(recorded.Nodes)-cmp.Or(f.NodeCount, 1))},
		P99:       time.Duration(f.P99Milliseconds) * time.Millisecond,
		Max:       time.Duration(f.MaxMilliseconds) * time.Millisecond,
	})
	return nil
}

func checkHistory(recorded *history.History, expectations history.Expectations) error {
	fmt.Println(history.Summarize(recorded, expectations))
	if err := history.Check(recorded, expectations); err != nil {
		return err
	}
	fmt.Println("no promise is broken")
	return nil
}
