package check

import (
	"encoding/xml"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

type junitCounts struct {
	Tests    int `xml:"tests,attr"`
	Failures int `xml:"failures,attr"`
	Errors   int `xml:"errors,attr"`
	Skipped  int `xml:"skipped,attr"`
}

type junitReport struct {
	XMLName xml.Name `xml:"testsuites"`
	junitCounts
	Suites []junitSuite `xml:"testsuite"`
}

type junitSuite struct {
	Name string `xml:"name,attr"`
	junitCounts
	Cases  []junitCase `xml:"testcase"`
	Output string      `xml:"system-out,omitempty"`
}

type junitCase struct {
	Name      string       `xml:"name,attr"`
	ClassName string       `xml:"classname,attr"`
	Failure   *junitResult `xml:"failure"`
	Error     *junitResult `xml:"error"`
	Skipped   *junitResult `xml:"skipped"`
}

type junitResult struct {
	Message string `xml:"message,attr"`
	Text    string `xml:",chardata"`
}

func (c *junitCounts) addCase(added junitCase) {
	c.Tests++
	switch {
	case added.Failure != nil:
		c.Failures++
	case added.Error != nil:
		c.Errors++
	case added.Skipped != nil:
		c.Skipped++
	}
}

// WriteJUnit writes JUnit XML with a suite for each cluster. A violation is a failure, and an ignored one is skipped.
// Whatever is unchecked is an error, because CI systems count a skipped case as a pass.
func (r *Report) WriteJUnit(output io.Writer) error {
	var report junitReport
	addSuite := func(suite junitSuite) {
		for index := range suite.Cases {
			suite.Cases[index].ClassName = "plimsoll." + suite.Name
			suite.addCase(suite.Cases[index])
			report.addCase(suite.Cases[index])
		}
		report.Suites = append(report.Suites, suite)
	}
	for cluster := range r.iterateClusters() {
		addSuite(cluster.buildSuite())
	}
	if r.uncheckedWindow != nil {
		addSuite(junitSuite{Name: "export", Cases: []junitCase{newCompletenessCase(r.writeUncheckedWindow)}})
	}
	text, err := xml.MarshalIndent(report, "", "  ")
	if err == nil {
		_, err = fmt.Fprintf(output, "%s%s\n", xml.Header, text)
	}
	return err
}

func (c *clusterReport) buildSuite() junitSuite {
	unchecked := *c
	unchecked.verdicts = slices.DeleteFunc(slices.Clone(c.verdicts), func(listed listedVerdict) bool { return !listed.isUnchecked })
	suite := junitSuite{Name: c.name, Output: captureText(c.writeCoverage), Cases: []junitCase{newCompletenessCase(func(output io.Writer) {
		unchecked.writeVerdicts(output, false)
		c.writeLimitations(output)
	})}}
	for _, listed := range c.verdicts {
		switch verdict := c.convertVerdict(listed); {
		case listed.alert != nil:
			suite.Cases = append(suite.Cases, junitCase{Name: verdict.ID, Failure: newAlertResult(listed.alert.Summary, listed.alert)})
		case listed.isUnchecked: // The first case lists it.
		case listed.ignoredAlert != nil:
			suite.Cases = append(suite.Cases, junitCase{Name: verdict.ID, Skipped: newAlertResult("ignored: "+listed.ignoreReason, listed.ignoredAlert)})
		default:
			suite.Cases = append(suite.Cases, junitCase{Name: verdict.ID})
		}
	}
	return suite
}

// newCompletenessCase returns a case that has an error if writeUnchecked writes anything.
func newCompletenessCase(writeUnchecked func(io.Writer)) junitCase {
	completeness := junitCase{Name: "every action is checked"}
	if text := captureText(writeUnchecked); text != "" {
		firstLine, _, _ := strings.Cut(text, "\n")
		completeness.Error = &junitResult{Message: firstLine, Text: text}
	}
	return completeness
}

func newAlertResult(message string, alert *api.Alert) *junitResult {
	return &junitResult{Message: display.Escape(message), Text: captureText(func(output io.Writer) { _ = display.WriteAlert(output, alert) })}
}

func captureText(write func(io.Writer)) string {
	var text strings.Builder
	write(&text)
	return text.String()
}
