package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/cell/archiveindex"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

func init() { rootCommand.AddCommand(newHoldersCommand()) }

// archiveFollowTime is how far after --at a replay of the archive looks for the ends of holders.
const archiveFollowTime = time.Hour

var errArchiveNeedsTime = errors.New("an archive is searched only by time, with --at")

type holdersFlags struct {
	client clientFlags
	output outputFlag
	query  api.HolderQuery
	at     timeFlag
	window archiveWindowFlags
}

func newHoldersCommand() *cobra.Command {
	var f holdersFlags
	command := &cobra.Command{
		Use:   "holders --cluster NAME [--node NODE] [--pool POOL] [--device DEVICE] [--tenant TENANT] [--at TIME | --version VERSION]",
		Short: "List who holds a node, pool or device, now or at a past moment",
		Long: `List the pods and claims of a cluster, with their frozen charges and their starts and ends.

A time is the cell's time at which it evaluated an action, that is, had received it and all earlier ones.
The nodes answer within their history (serve --history-age and --history-size). An earlier time is read
from the archive, if the cell has one, and evaluated on this machine.`,
		Args: cobra.NoArgs,
		RunE: f.listHolders,
	}
	f.client.register(command)
	f.output.register(command, formatTable, formatJSON)
	flags := command.Flags()
	flags.StringVar(&f.query.Cluster, "cluster", "", "cluster `name`; with --version, with its epoch suffix if it has one (required)")
	flags.StringVar(&f.query.Node, "node", "", "only the pods on this `node`, and the claims in its pools")
	flags.StringVar(&f.query.Pool, "pool", "", "only the claims in this `pool`")
	flags.StringVar(&f.query.Device, "device", "", "only the claims on a `device` of this name")
	flags.StringVar(&f.query.Tenant, "tenant", "", "only the holders of this `tenant`")
	flags.Var(&f.at, "at", "the `time` to ask about, such as \"2027-03-02 03:12\" or 90m (default: now)")
	flags.Int64Var(&f.query.Version, "version", 0, "ask about the state after this `version`")
	f.window.registerSource(command, "with --at")
	command.MarkFlagsMutuallyExclusive("at", "version")
	cobra.CheckErr(command.MarkFlagRequired("cluster"))
	return command
}

func (f *holdersFlags) listHolders(command *cobra.Command, _ []string) error {
	if err := action.ValidateCluster(f.query.Cluster); err != nil {
		return fmt.Errorf("--cluster: %w", err)
	}
	if command.Flags().Changed("version") && f.query.Version < 1 {
		return fmt.Errorf("--version is %d, expected 1 or more", f.query.Version)
	}
	if f.query.Time = f.at.Time; f.at.IsZero() && (f.window.isSet() || command.Flags().Changed("at")) {
		return errors.New("--archive and --timeline need --at, which must be after the year 1")
	}
	var list api.HolderList
	var cells []api.Cell
	var status api.Status
	var statusErr error
	err := f.window.queryCellOrArchive(&f.client, func(cell *client.Client) (err error) {
		list, err = cell.ListHolders(command.Context(), f.query)
		if err != nil && client.GetStatusCode(err) != http.StatusGone {
			return err
		}
		name, _ := action.SplitEpoch(f.query.Cluster)
		if status, statusErr = cell.ClusterStatus(command.Context(), name); err == nil {
			return nil
		}
		cellMap, mapErr := cell.CellMap(command.Context())
		cells = cellMap.Cells
		return cmp.Or(mapErr, err)
	}, func() (err error) {
		list, err = f.searchArchives(command, cells, status.Clusters)
		return err
	})
	if err != nil {
		return err
	}
	for _, gap := range list.Gaps {
		command.PrintErrln(display.DescribeHistoryGap(gap))
	}
	if statusErr != nil {
		command.PrintErrln(display.Escape(fmt.Sprintf("Warning: cannot read whether the cluster is checked: %v", statusErr)))
	}
	warnOfStaleHolders(command, &list, status.Clusters)
	if f.output.format == formatJSON {
		return writeJSONLines(command.OutOrStdout(), list.Holders)
	}
	command.PrintErrln(display.SummarizeHolders(&list))
	return display.WriteHolderTable(command.OutOrStdout(), list.Holders)
}

// warnOfStaleHolders covers the cases in which the ledger of list has no gap, but its source may have missed changes.
func warnOfStaleHolders(command *cobra.Command, list *api.HolderList, epochs []api.ClusterStatus) {
	for _, epoch := range epochs {
		if epoch.Cluster != list.Cluster {
			continue
		}
		isNewest := list.Version >= epoch.CheckedVersion
		if isNewest && epoch.IsUnchecked() {
			printUncheckedCluster(command, &epoch)
		}
		if isNewest && epoch.CoverageLost || slices.ContainsFunc(epoch.UncoveredWindows, func(window api.VersionRange) bool {
			return window.From <= list.Version && list.Version <= window.To
		}) {
			command.PrintErrln(display.Escape(fmt.Sprintf(
				"Warning: cluster %s had lost the coverage of a rule at version %d. The result may lack what its source could not observe.", list.Cluster, list.Version)))
		}
	}
}

// searchArchives reads the archive of the cluster's owner, and then those of the other cells, which may have had it before a move.
func (f *holdersFlags) searchArchives(command *cobra.Command, cells []api.Cell, epochs []api.ClusterStatus) (api.HolderList, error) {
	list, err := f.searchArchive(command, epochs)
	if err == nil || len(cells) < 2 || f.window.url == "" {
		return list, err
	}
	owner, _, _ := strings.Cut(f.window.timeline, "/")
	for _, cell := range cells {
		if cell.Name == owner {
			continue
		}
		f.window.selectMember(cell.Name)
		list, cellErr := f.searchArchive(command, epochs)
		if cellErr == nil {
			return list, nil
		}
		err = fmt.Errorf("%w; cell %s: %w", err, cell.Name, cellErr)
	}
	return api.HolderList{}, err
}

// searchArchive takes the owner's present status of the cluster as epochs, or nil.
func (f *holdersFlags) searchArchive(command *cobra.Command, epochs []api.ClusterStatus) (api.HolderList, error) {
	if f.at.IsZero() {
		return api.HolderList{}, errArchiveNeedsTime
	}
	f.window.since.Time, f.window.until.Time = f.at.Time, f.at.Add(time.Microsecond)
	replay, err := f.window.open(command, &f.client, f.query.Cluster)
	if err != nil {
		return api.HolderList{}, err
	}
	defer replay.Store.Close()
	name, _ := action.SplitEpoch(f.query.Cluster)
	search := intervals.NewHolderSearch(f.query, time.Time{})
	replay.Until = f.at.Add(archiveFollowTime)
	replay.NewObserver = func(replayed string) node.ClusterObserver {
		if replayed != name {
			return nil
		}
		// A replay can start again from an older checkpoint.
		search = intervals.NewHolderSearch(f.query, time.Time{})
		return search
	}
	err = replay.Run(command.Context())
	// Missing time after the moment only hides some ends.
	if missing, isMissing := errors.AsType[*node.MissingWindowError](err); errors.Is(err, intervals.ErrComplete) || isMissing && missing.From.After(f.at.Time) {
		err = nil
	}
	if err != nil {
		return api.HolderList{}, err
	}
	ends := map[string]intervals.ChainEnd{}
	if end, isFound := search.FindUnconfirmedEnd(); isFound {
		ends[name] = end
	}
	continuation := intervals.NewContinuation(f.at.Time, ends)
	if err := archiveindex.NewReader(replay).RunContinuation(command.Context(), continuation, f.at.Time); err != nil {
		return api.HolderList{}, err
	}
	findEpoch := func(epoch string) (found api.ClusterStatus) {
		if index := slices.IndexFunc(epochs, func(listed api.ClusterStatus) bool { return listed.Cluster == epoch }); index >= 0 {
			found = epochs[index]
		}
		return found
	}
	laterGaps := continuation.Gaps[name]
	if departure, hasMoved := continuation.Departures[name]; hasMoved && findEpoch(departure.Cluster).Cluster == "" {
		laterGaps = append(laterGaps, departure)
	}
	search.AddLaterSkips(func(epoch string) []api.SourceFault { return findEpoch(epoch).SourceFaults })
	return search.GetList(func(epoch string) []api.VersionRange { return findEpoch(epoch).LostWindows }, laterGaps...)
}

// queryCellOrArchive calls readArchive if the flags name an archive, or if the history of the cell has expired.
func (f *archiveWindowFlags) queryCellOrArchive(flags *clientFlags, askCell func(*client.Client) error, readArchive func() error) error {
	if f.url != "" || f.timeline != "" {
		return readArchive()
	}
	cell, err := flags.newClient()
	if err != nil {
		return err
	}
	defer cell.Close()
	cellErr := askCell(cell)
	if client.GetStatusCode(cellErr) != http.StatusGone {
		return cellErr
	}
	switch err := readArchive(); {
	case err == nil:
		return nil
	case errors.Is(err, errNoArchive):
		return fmt.Errorf("%w. With archive.url set, a cell keeps 13 months", cellErr)
	case errors.Is(err, errArchiveNeedsTime):
		return fmt.Errorf("%w; %w", cellErr, err)
	default:
		return fmt.Errorf("%w. The archive has no answer either: %w", cellErr, err)
	}
}
