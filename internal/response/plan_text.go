package response

import (
	"fmt"
	"io"
	"math/big"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

// kubernetesName matches the names and UIDs of Kubernetes. A shell, a URL and JSON read them literally.
var kubernetesName = regexp.MustCompile(`^[a-z0-9]([a-z0-9.-]*[a-z0-9])?$`)

// textBuilder collects lines that are safe to print on a terminal.
type textBuilder struct{ strings.Builder }

func (t *textBuilder) addLine(format string, arguments ...any) {
	t.WriteString(display.Escape(fmt.Sprintf(format, arguments...)) + "\n")
}

func (t *textBuilder) addTable(rows [][]string) {
	_ = display.WriteTable(t, rows) // A strings.Builder returns no error.
}

// WriteText writes the steps of the plan and their outcome.
func (p *Plan) WriteText(w io.Writer) error {
	var text textBuilder
	text.addLine("Plan %s for %s, on the ledger at %s.", p.ID, p.Incident, action.FormatID(p.Cluster, p.Version))
	if len(p.Conditions)+p.UnlistedCount == 0 {
		text.addLine("No condition of the incident stands, so there is nothing to do.")
	}
	if len(p.Cordons) > 0 {
		text.addLine("")
		text.addLine("Cordon %s, and uncordon once the cause is fixed.", strings.Join(p.Cordons, ", "))
	}
	if len(p.Evictions) > 0 {
		text.addLine("")
		text.addLine("Evict %s:", english.Plural(len(p.Evictions), "pod", ""))
		rows := [][]string{{"  POD", "TENANT", "NODE", "ROLE"}}
		for _, pod := range p.Evictions {
			rows = append(rows, []string{"  " + pod.Namespace + "/" + pod.Name, pod.Tenant, pod.Node, pod.formatRole()})
		}
		text.addTable(rows)
		if p.HasUnknownRole() {
			text.addLine("The order of some charges is not known, so a pod with the role unknown may have fitted.")
		}
		if !p.IsSmallest {
			text.addLine("The search ended at its bound, so a smaller set may exist.")
		}
	}
	if len(p.Conditions) > 0 {
		text.addLine("")
		text.addLine("Afterwards, by the ledger's evaluation:")
	}
	for _, condition := range p.Conditions {
		text.addLine("  %s", condition.describeOutcome())
		for _, holder := range condition.HoldersWithoutPod {
			text.addLine("    No eviction ends %s.", holder)
		}
		for _, line := range display.DescribeUncertainty(&api.Evidence{Uncertainty: condition.Uncertainty}) {
			text.addLine("    %s", line)
		}
	}
	for _, summary := range p.NewAlerts {
		text.addLine("  new alert: %s", summary)
	}
	if p.UnlistedCount > 0 {
		text.addLine("The plan omits at least %s of the incident.", english.Plural(p.UnlistedCount, "standing condition", ""))
	}
	if !p.ClearsIncident() {
		text.addLine("This plan does not clear the incident. \"plimsoll explain %s\" says what else to do.", p.Incident)
	}
	_, err := io.WriteString(w, text.String())
	return err
}

func (p *Pod) formatRole() string {
	if p.IsRoleUnknown {
		return "unknown"
	}
	return formatRole(p.IsOffender)
}

func formatRole(isOffender bool) string {
	if isOffender {
		return "offender"
	}
	return "victim"
}

func (c *Condition) describeOutcome() string {
	if !c.IsCleared {
		return fmt.Sprintf("standing: %s [%s]", c.After, c.Rule)
	}
	outcome := fmt.Sprintf("cleared: %s [%s]", c.Before, c.Rule)
	if c.Counter != nil {
		used, _ := new(big.Int).SetString(c.Counter.Used.String(), 10)
		outcome += fmt.Sprintf(", then at %s of %s", action.FormatAmount(used, c.Counter.Unit), action.FormatAmount(big.NewInt(c.Counter.Limit), c.Counter.Unit))
	}
	return outcome
}

// ListCommands returns the plan as shell commands. A name that Kubernetes cannot have gets a comment instead.
func (p *Plan) ListCommands() (commands []string) {
	for _, node := range p.Cordons {
		if kubernetesName.MatchString(node) {
			commands = append(commands, "kubectl cordon "+node)
		} else {
			commands = append(commands, fmt.Sprintf("# %+q is no name of a Kubernetes node", node))
		}
	}
	for _, pod := range p.Evictions {
		if !kubernetesName.MatchString(pod.Namespace) || !kubernetesName.MatchString(pod.Name) || !kubernetesName.MatchString(pod.UID) {
			commands = append(commands, fmt.Sprintf("# %+q with the UID %+q is no Kubernetes pod", pod.Namespace+"/"+pod.Name, pod.UID))
			continue
		}
		commands = append(commands, fmt.Sprintf(`echo '{"apiVersion":"policy/v1","kind":"Eviction","metadata":{"name":"%[2]s"},`+
			`"deleteOptions":{"preconditions":{"uid":"%[3]s"}}}' | kubectl create --raw /api/v1/namespaces/%[1]s/pods/%[2]s/eviction -f -`, pod.Namespace, pod.Name, pod.UID))
	}
	return commands
}
