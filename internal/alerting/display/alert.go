package display

import (
	"cmp"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// maxBriefHolders bounds the holders that a brief description lists for each subject.
const maxBriefHolders = 3

// WriteAlert writes a headline and, indented, the alert's description.
func WriteAlert(w io.Writer, alert *api.Alert) error {
	return writeParagraph(w, formatHeadline(alert.Severity, alert.ID, alert.Summary, alert.Rules...), DescribeAlert(alert))
}

// WriteUncertainAction writes a paragraph for each uncertain condition for which an action is unchecked.
func WriteUncertainAction(w io.Writer, cluster string, version int64, evidence []api.Evidence) error {
	for index := range evidence {
		item := &evidence[index]
		headline := fmt.Sprintf("UNCHECKED %s %s [%s]", action.FormatID(cluster, version), item.Summary, item.Rule)
		if err := writeParagraph(w, headline, describeEvidence(cluster, item, item.Holders)); err != nil {
			return err
		}
	}
	return nil
}

// DescribeAlert returns unescaped sentences on what the action did, its likely cause and who is at risk. Of each
// rule it details the first subject, the first one with a likely cause, and the first uncertain one.
func DescribeAlert(alert *api.Alert) []string {
	var lines []string
	// Equal lines of one call all stay, because each stands for a separate charge.
	addLines := func(added ...string) {
		lines = append(lines, slices.DeleteFunc(added, func(line string) bool { return slices.Contains(lines, line) })...)
	}
	for index := range alert.Evidence {
		evidence := &alert.Evidence[index]
		if !strings.Contains(alert.Summary, evidence.Summary) {
			addLines("Also: " + evidence.Summary + ".")
		}
		if slices.ContainsFunc(alert.Evidence[:index], func(earlier api.Evidence) bool {
			return earlier.Rule == evidence.Rule && len(earlier.Republishes) >= min(1, len(evidence.Republishes)) &&
				(earlier.Uncertainty != nil || evidence.Uncertainty == nil)
		}) {
			continue
		}
		if evidence.Change != "" {
			addLines(formatActor(alert) + " " + evidence.Change + ".")
		}
		addLines(describeEvidence(alert.Cluster, evidence, listUndescribedHolders(alert, evidence))...)
	}
	if alert.OmittedEvidenceCount > 0 {
		addLines(describeOmittedEvidence(alert))
	}
	return lines
}

// JoinRules lists rules with commas.
func JoinRules(rules []api.Rule) string {
	names := make([]string, len(rules))
	for index, rule := range rules {
		names[index] = string(rule)
	}
	return strings.Join(names, ", ")
}

// JoinFirst lists the first limit names with commas, and counts the rest.
func JoinFirst(names []string, limit int) string {
	if len(names) <= limit {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:limit], ", "), len(names)-limit)
}

func formatHeadline(severity api.Severity, location, summary string, rules ...api.Rule) string {
	return fmt.Sprintf("%s %s %s [%s]", strings.ToUpper(string(severity)), location, summary, JoinRules(rules))
}

func writeParagraph(w io.Writer, headline string, lines []string) error {
	var text strings.Builder
	text.WriteString(Escape(headline) + "\n")
	for _, line := range lines {
		text.WriteString(strings.TrimRight("  "+Escape(line), " ") + "\n")
	}
	_, err := io.WriteString(w, text.String())
	return err
}

// listUndescribedHolders returns the holders of evidence without the one that evidence.Change describes.
// Change names at most one, so all stay if the action of alert added several, or is a snapshot.
func listUndescribedHolders(alert *api.Alert, evidence *api.Evidence) []api.Holder {
	earlier := slices.DeleteFunc(slices.Clone(evidence.Holders), func(holder api.Holder) bool { return holder.Version == alert.Version })
	if len(evidence.Holders)-len(earlier) > 1 || evidence.Change == "" || alert.Kind == action.KindSnapshot.String() {
		return evidence.Holders
	}
	return earlier
}

// DescribeUncertainty returns an unescaped sentence with both explanations of evidence, or nil if it is certain.
func DescribeUncertainty(evidence *api.Evidence) []string {
	if evidence.Uncertainty == nil {
		return nil
	}
	return []string{"Uncertain: either " + evidence.Uncertainty.IfViolated + ", or " + evidence.Uncertainty.IfSafe + "."}
}

// describeEvidence lists the first holders of atRisk, which is a subset of evidence.Holders.
func describeEvidence(cluster string, evidence *api.Evidence, atRisk []api.Holder) []string {
	lines := DescribeUncertainty(evidence)
	for _, republish := range evidence.Republishes {
		lines = append(lines, fmt.Sprintf("Likely cause: the republish %s %s.", action.FormatID(cluster, republish.Version), describeRepublish(evidence, republish)))
	}
	listed := atRisk[:min(len(atRisk), maxBriefHolders)]
	for _, holder := range listed {
		line := "At risk: " + DescribeHolder(evidence, holder)
		if holder.Version != 0 {
			line += " since " + action.FormatID(cluster, holder.Version)
		}
		lines = append(lines, line+".")
	}
	if unlistedCount := max(0, evidence.HolderCount-len(evidence.Holders)) + len(atRisk) - len(listed); unlistedCount > 0 {
		lines = append(lines, fmt.Sprintf("At risk: %d more.", unlistedCount))
	}
	return lines
}

func describeOmittedEvidence(alert *api.Alert) string {
	return fmt.Sprintf("Further subjects not listed: %d.", alert.OmittedEvidenceCount)
}

func formatActor(alert *api.Alert) string {
	if alert.Actor != "" && alert.ActorInferred {
		return alert.Actor + " (inferred)"
	}
	return cmp.Or(alert.Actor, alert.DeletedBy, "A controller")
}

func describeRepublish(evidence *api.Evidence, republish api.Republish) string {
	change := fmt.Sprintf("from %s to %s", formatCharge(evidence, republish.Before), formatCharge(evidence, republish.After))
	switch republish.Effect {
	case api.EffectDropped:
		return "dropped " + republish.Device + ", which is still held"
	case api.EffectRepriced:
		return "changed the cost of " + republish.Device + ", which is still held, " + change
	case api.EffectLimitRaised:
		return "raised the limit " + change + " under live charges"
	default:
		return "changed whether " + republish.Device + " is shareable while it is held"
	}
}

// DescribeHolder returns unescaped text on one holder of evidence.
func DescribeHolder(evidence *api.Evidence, holder api.Holder) string {
	parts := []string{holder.Namespace + "/" + cmp.Or(holder.Name, holder.Pod, holder.Claim)}
	if holder.Holder != "" {
		parts[0] = rules.FormatHolder(holder)
	}
	if holder.Tenant != "" {
		parts = append(parts, "tenant "+holder.Tenant)
	}
	hasOtherDevice := slices.ContainsFunc(evidence.Holders, func(other api.Holder) bool {
		return other.Claim == holder.Claim && other.Device != holder.Device
	})
	if holder.Device != "" && (evidence.Counter == nil || hasOtherDevice) {
		parts = append(parts, holder.Device)
	}
	if evidence.Counter != nil {
		parts = append(parts, formatCharge(evidence, holder.Charge))
	}
	return strings.Join(parts, ", ")
}

func formatCharge(evidence *api.Evidence, amount int64) string {
	unit := action.UnitCount
	if evidence.Counter != nil {
		unit = evidence.Counter.Unit
	}
	return action.FormatAmount(big.NewInt(amount), unit)
}
