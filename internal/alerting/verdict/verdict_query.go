package verdict

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/versionmap"
)

// chunkBytes is the size at which ScanVerdicts passes on its lines.
const chunkBytes = 64 << 10

// Window summarizes the verdicts of the versions from from to to. It needs no list of evaluated actions, and so
// outlasts ScanVerdicts. A window with a version that has expired even for this query is unchecked.
func (s *Store) Window(name string, from, to int64) (api.WindowResult, error) {
	from = max(from, 1)
	c, err := s.copyEpoch(name)
	if err != nil || from > to || to > c.GetCheckedVersion() {
		return api.WindowUnchecked, err
	}
	result, readErr := c.evaluateWindow(from, to)
	// Expiry is checked last, because retention may have removed a violation during the query.
	current, err := s.copyEpoch(name)
	if err != nil || from <= current.GetWindowExpiredVersion() || to > current.GetCheckedVersion() {
		return api.WindowUnchecked, err
	}
	if readErr != nil {
		return api.WindowUnchecked, s.classifyReadError(c, readErr)
	}
	return result, nil
}

// classifyReadError returns the error for a failed read of the copy read. A missing block is damage, unless retention
// or a deletion has removed blocks of the epoch since the copy was made.
func (s *Store) classifyReadError(read *epoch, readErr error) error {
	if !errors.Is(readErr, versionmap.ErrMissingBlock) {
		return readErr
	}
	current, err := s.copyEpoch(read.Cluster)
	switch {
	case err != nil:
		return err
	case !current.hasSameBlocks(read):
		return fmt.Errorf("verdicts of cluster %s have %w during the query", read.Cluster, ErrExpired)
	}
	return s.recordDamage(readErr)
}

// IsIncomplete reports whether the versions from from to to read as unchecked whatever the verdicts of their actions.
func (s *Store) IsIncomplete(name string, from, to int64) (bool, error) {
	c, err := s.copyEpoch(name)
	if err != nil || to > c.GetCheckedVersion() {
		return true, err
	}
	isIncomplete, err := c.isIncomplete(from, to)
	return isIncomplete, s.classifyReadError(c, err)
}

func (c *epoch) isIncomplete(from, to int64) (bool, error) {
	if overlapsAny(c.DisputedWindows, from, to) || overlapsAny(c.UncoveredWindows, from, to) {
		return true, nil
	}
	if isLost, err := c.overlapsLostWindow(from, to); err != nil || isLost {
		return true, err
	}
	return containsAny(from, to, &c.Faults)
}

func (c *epoch) evaluateWindow(from, to int64) (api.WindowResult, error) {
	if isIncomplete, err := c.isIncomplete(from, to); err != nil || isIncomplete {
		return api.WindowUnchecked, err
	}
	if found, err := containsAny(from, to, &c.Unchecked); err != nil || found {
		return api.WindowUnchecked, err
	}
	if found, err := containsAny(from, to, &c.Violations); err != nil || found {
		return api.WindowViolations, err
	}
	return api.WindowClear, nil
}

func (c *epoch) overlapsLostWindow(from, to int64) (bool, error) {
	windows, err := c.Lost.ReadAfter(from - 1)
	return len(windows.Versions) > 0 && int64(windows.Values[0]) <= to, err
}

// containsAny reports whether one of maps has a version from from to to.
func containsAny(from, to int64, maps ...*versionmap.Map) (bool, error) {
	for _, entries := range maps {
		if next, err := entries.ReadAfter(from - 1); err != nil || len(next.Versions) > 0 && next.Versions[0] <= to {
			return err == nil, err
		}
	}
	return false, nil
}

// ScanVerdicts passes the verdicts of the versions from from to to, as chunks of JSON lines, to write, which must
// not keep a chunk. If from is 0 or 1, the scan starts at the oldest retained verdict. Any other expired from is
// ErrExpired, unless the range is one version whose late verdict is retained. An expired to is never an empty reply.
func (s *Store) ScanVerdicts(name string, from, to int64, write func(lines []byte) error) error {
	c, err := s.copyEpoch(name)
	if err != nil {
		return err
	}
	return s.classifyReadError(c, s.scanVerdicts(c, name, from, to, write))
}

func (s *Store) scanVerdicts(c *epoch, name string, from, to int64, write func(lines []byte) error) (err error) {
	after, includesLate := max(from-1, 0), from <= 1
	// A reply cannot name its error once it has begun.
	if retainedAfter := max(after, c.ExpiredVersion); includesLate || after == retainedAfter {
		if err := cmp.Or(c.Evaluated.CheckFetched(retainedAfter, to), c.Violations.CheckFetched(retainedAfter, to)); err != nil {
			return err
		}
	}
	if (includesLate || from == to) && after < to && to <= c.ExpiredVersion {
		if includesLate, err = containsAny(after+1, to, &c.Late.Ordinals); err != nil {
			return err
		}
	}
	if includesLate && after < c.ExpiredVersion {
		expired := &epoch{ClusterState: c.ClusterState, Unchecked: c.Late.Ordinals}
		lateScan := newVerdictScan(expired, after, min(to, c.ExpiredVersion))
		if err := s.writeChunks(name, lateScan, c.ExpiredVersion, write); err != nil {
			return err
		}
		after = c.ExpiredVersion
	}
	return s.writeChunks(name, newVerdictScan(c, after, to), after, write)
}

// writeChunks passes the chunks of scan to write, for as long as the verdicts above after are retained.
func (s *Store) writeChunks(name string, scan *verdictScan, after int64, write func(lines []byte) error) error {
	for {
		last, readErr := scan.fillChunk()
		if err := cmp.Or(s.recheckRetained(name, after), readErr); err != nil || last == 0 {
			return err
		}
		if err := write(scan.chunk); err != nil {
			return err
		}
		after = max(after, last)
	}
}

// ScanUnchecked passes the unchecked versions from from, which is 1 or more, to to, in chunks, to visit.
func (s *Store) ScanUnchecked(name string, from, to int64, visit func(versions []int64) error) error {
	c, err := s.copyEpoch(name)
	for after := from - 1; err == nil; {
		var next versionmap.Block
		next, err = c.Unchecked.ReadAfter(after)
		next, _ = next.SplitAfter(to)
		if err = cmp.Or(s.recheckRetained(name, after), err); err != nil || len(next.Versions) == 0 {
			break
		}
		after, err = next.Versions[len(next.Versions)-1], visit(next.Versions)
	}
	return s.classifyReadError(c, err)
}

// GetLastVersions returns the version of the cluster's last evaluated action and of its last verdict, or 0.
func (s *Store) GetLastVersions(name string) (lastEvaluated, lastDecided int64, err error) {
	c, err := s.copyEpoch(name)
	if err != nil {
		return 0, 0, err
	}
	return c.End, c.getLastDecided(), nil
}

// recheckRetained returns ErrExpired unless the verdicts above version are still retained. It follows a read, during
// which retention can remove a violation that would then count as safe.
func (s *Store) recheckRetained(name string, version int64) error {
	c, err := s.copyEpoch(name)
	if err == nil && version < c.ExpiredVersion {
		err = fmt.Errorf("the verdicts of cluster %s up to version %d have %w", name, c.ExpiredVersion, ErrExpired)
		if c.WindowOnlyCount > 0 {
			err = fmt.Errorf("%w; windows are still answered from version %d on", err, c.GetWindowExpiredVersion()+1)
		}
	}
	return err
}

// verdictScan merges the maps of a cluster into the JSON form of api.Verdict.
type verdictScan struct {
	evaluated, violations, unchecked *versionmap.Cursor

	to    int64
	chunk []byte
	// A line is the prefix, the version and a suffix.
	prefix, safeSuffix, uncheckedSuffix []byte
	ruleSets                            [][]api.Rule
	violationSuffixes                   [][]byte
}

func newVerdictScan(c *epoch, after, to int64) *verdictScan {
	return &verdictScan{
		evaluated: c.Evaluated.SeekAfter(after), violations: c.Violations.SeekAfter(after), unchecked: c.Unchecked.SeekAfter(after),
		to: to, ruleSets: c.RuleSets, violationSuffixes: make([][]byte, len(c.RuleSets)),
		prefix:     []byte(linePrefix + c.Cluster + ":"), // a cluster name needs no escaping
		safeSuffix: encodeSuffix(api.OutcomeSafe, nil), uncheckedSuffix: encodeSuffix(api.OutcomeUnchecked, nil),
	}
}

const linePrefix = `{"id":"`

// encodeSuffix returns the part of a line that follows the ID.
func encodeSuffix(outcome api.Outcome, rules []api.Rule) []byte {
	line, _ := json.Marshal(api.Verdict{Verdict: outcome, Rules: rules}) // strings always encode
	return append(bytes.TrimPrefix(line, []byte(linePrefix)), '\n')
}

// fillChunk replaces the chunk with the next lines, and returns the last one's version, or 0 at the end.
func (s *verdictScan) fillChunk() (last int64, err error) {
	for s.chunk = s.chunk[:0]; len(s.chunk) < chunkBytes; {
		next, suffix := s.evaluated, s.safeSuffix
		if version := s.unchecked.Version(); version != 0 && (next.Version() == 0 || version < next.Version()) {
			next, suffix = s.unchecked, s.uncheckedSuffix
		}
		if next.Version() == 0 || next.Version() > s.to {
			break
		}
		last = next.Version()
		next.Advance()
		if last == s.violations.Version() {
			suffix = s.getViolationSuffix(s.violations.Value() & (1<<ruleSetBits - 1))
			s.violations.Advance()
		}
		s.chunk = append(strconv.AppendInt(append(s.chunk, s.prefix...), last, 10), suffix...)
	}
	return last, cmp.Or(s.evaluated.Err(), s.violations.Err(), s.unchecked.Err())
}

func (s *verdictScan) getViolationSuffix(ruleSet uint64) []byte {
	if s.violationSuffixes[ruleSet] == nil {
		s.violationSuffixes[ruleSet] = encodeSuffix(api.OutcomeViolation, s.ruleSets[ruleSet])
	}
	return s.violationSuffixes[ruleSet]
}
