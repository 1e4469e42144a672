package check

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

// WriteJSON writes one api.Verdict per line, ordered by cluster and version. It omits the ignored violations.
func (r *Report) WriteJSON(w io.Writer) error {
	output := bufio.NewWriter(w)
	encoder := json.NewEncoder(output)
	for cluster := range r.iterateClusters() {
		for _, listed := range cluster.verdicts {
			if listed.ignoredAlert != nil && !listed.isUnchecked {
				continue
			}
			if err := encoder.Encode(cluster.convertVerdict(listed)); err != nil {
				return err
			}
		}
	}
	return output.Flush()
}

// WriteText writes the alerts, what could not be checked, and the totals.
func (r *Report) WriteText(w io.Writer) error {
	// A bufio.Writer keeps its first error for Flush.
	output := bufio.NewWriter(w)
	for cluster := range r.iterateClusters() {
		cluster.writeVerdicts(output, r.includeSafe)
		cluster.writeLimitations(output)
		cluster.writeCoverage(output)
	}
	r.writeUncheckedWindow(output)
	fmt.Fprintf(output, "%s in %s: %s safe, %s, %s unchecked", english.Plural(r.countVerdicts(), "action", ""),
		english.Plural(len(r.clusters), "cluster", ""), humanize.Comma(int64(r.SafeCount)),
		english.Plural(r.ViolationCount, "violation", ""), humanize.Comma(int64(r.UncheckedCount)))
	if r.IgnoredCount > 0 {
		fmt.Fprintf(output, ", %s ignored", humanize.Comma(int64(r.IgnoredCount)))
	}
	fmt.Fprintln(output)
	return output.Flush()
}

func (r *Report) writeUncheckedWindow(output io.Writer) {
	if window := r.uncheckedWindow; window != nil {
		fmt.Fprintf(output, "UNCHECKED %s: the cell has not checked all of versions %d to %d\n", window.Cluster, window.From, window.To)
	}
}

// writeVerdicts describes each uncertain action. It summarizes the other unchecked verdicts in one line, and also lists each if listAll is set.
func (c *clusterReport) writeVerdicts(output io.Writer, listAll bool) {
	var unchecked []int64
	for _, listed := range c.verdicts {
		switch {
		case listed.alert != nil:
			_ = display.WriteAlert(output, listed.alert)
		case listed.ignoredAlert != nil && listed.isUnchecked:
			fmt.Fprintf(output, "UNCHECKED %s: %s\n", listed.ignoredAlert.ID, undecidedRuleMessage)
			continue
		case listed.ignoredAlert != nil:
			fmt.Fprintf(output, "IGNORED %s: %s (%s)\n", listed.ignoredAlert.ID, display.Escape(listed.ignoredAlert.Summary), listed.ignoreReason)
		case listed.uncertainEvidence != nil:
			_ = display.WriteUncertainAction(output, c.name, listed.version, listed.uncertainEvidence)
			continue
		case listAll:
			verdict := c.convertVerdict(listed)
			fmt.Fprintln(output, strings.ToUpper(string(verdict.Verdict)), verdict.ID)
		}
		if listed.isUnchecked {
			unchecked = append(unchecked, listed.version)
		}
	}
	if len(unchecked) > 0 {
		fmt.Fprintf(output, "UNCHECKED %s: %s %s between versions %d and %d\n", c.name, c.describeUncheckedCause(),
			english.Plural(len(unchecked), "action", ""), unchecked[0], unchecked[len(unchecked)-1])
	}
}

func (c *clusterReport) describeUncheckedCause() string {
	var causes []string
	if c.hasFailedRule {
		causes = append(causes, "an own rule fails on")
	}
	if c.hasUncertainty {
		causes = append(causes, "the input does not decide")
	}
	if len(causes) == 0 {
		return "the chain does not reach"
	}
	return strings.Join(causes, ", ") + ", or the chain does not reach,"
}

func (c *clusterReport) writeLimitations(output io.Writer) {
	for _, window := range c.lostWindows {
		fmt.Fprintf(output, "UNCHECKED %s: versions %d to %d are a lost window\n", c.name, window.From, window.To)
	}
	for _, window := range c.uncoveredWindows {
		fmt.Fprintf(output, "UNCHECKED %s: the source lost the coverage of a rule at versions %d to %d\n", c.name, window.From, min(window.To, c.state.End))
	}
	if c.state.Highest > c.state.End {
		fmt.Fprintf(output, "UNCHECKED %s up to version %d: the input lacks the whole action with prev_version %d\n", c.name, c.state.Highest, c.state.End)
	}
	for _, fault := range c.faults {
		fmt.Fprintf(output, "SOURCE FAULT %s:%d: %s\n", c.name, fault.Version, fault.Kind)
	}
}

func (c *clusterReport) writeCoverage(output io.Writer) {
	for _, gap := range c.coverage {
		fmt.Fprintf(output, "NOT COVERED %s: %s\n", c.name, display.Escape(gap.Reason))
	}
}
