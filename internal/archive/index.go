package archive

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The directories of a day that have data which is derived from its logs.
const (
	indexDirectory = "index/"
	// Each of these has a directory for each period, with Parquet files.
	IntervalTable  Table = "intervals/"
	ViolationTable Table = "violations/"
	// TotalTable has those of days too.
	TotalTable Table = "totals/"
)

const (
	indexFormat = "plimsoll-archive-index/1"
	tableSuffix = ".parquet"
	// revisionMarker is in the name of each index that is not outdated.
	revisionMarker = "r2-"
)

var indexPattern = regexp.MustCompile(`^(period|day)-([0-9]{6}\.[0-9]{6})-([0-9]{1,15})-(` + revisionMarker + `)?` + checksumPattern + `$`)

// Table is a kind of Parquet files.
type Table string

// IndexName identifies the index of the time from Since until Until. All its objects belong to the day of Since.
type IndexName struct {
	Timeline     Timeline
	Since, Until time.Time
	// IsDay says that it joins the indexes of several periods.
	IsDay bool
	// IsOutdated says that release 0.3.0 may have written it, so it can lack violations.
	IsOutdated bool
	// key is set by ListIndexes.
	key string
}

func (n IndexName) formatStart() string {
	if n.IsDay {
		return "day-" + n.Since.UTC().Format(timeOfDayLayout)
	}
	return "period-" + n.Since.UTC().Format(timeOfDayLayout)
}

func (n IndexName) getTablePath(table Table) string {
	return n.Timeline.getDayPath(n.Since) + string(table) + n.formatStart() + "/"
}

// PutTableFile returns the key of a new file of table. Nothing refers to it until PutIndex.
func (n IndexName) PutTableFile(ctx context.Context, store Store, table Table, data []byte) (key string, err error) {
	key = n.getTablePath(table) + computeChecksum(data) + tableSuffix
	return key, store.Put(ctx, key, data)
}

// ListTableFiles returns the sorted keys of the files of all tables that are stored under n.
func (n IndexName) ListTableFiles(ctx context.Context, store Store) (keys []string, err error) {
	for _, table := range []Table{IntervalTable, TotalTable, ViolationTable} {
		names, err := store.List(ctx, n.getTablePath(table))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if checksum, isTable := strings.CutSuffix(name, tableSuffix); isTable && partPattern.MatchString(checksum) {
				keys = append(keys, n.getTablePath(table)+name)
			}
		}
	}
	return keys, nil
}

// ListAttempts returns the stored indexes that share the directories of n, in an order on which all nodes agree. The outdated ones come last.
func (n IndexName) ListAttempts(ctx context.Context, store Store) ([]IndexName, error) {
	names, err := n.Timeline.listDayIndexes(ctx, store, n.Since.UTC().Truncate(day))
	var current, outdated []IndexName
	for _, name := range names {
		switch {
		case name.IsDay != n.IsDay || !name.Since.Equal(n.Since):
		case name.IsOutdated:
			outdated = append(outdated, name)
		default:
			current = append(current, name)
		}
	}
	return append(current, outdated...), err
}

// DeleteIndex deletes a result of ListIndexes, but not its files.
func (n IndexName) DeleteIndex(ctx context.Context, store Store) error {
	if n.key == "" {
		return fmt.Errorf("the index of %s has no key", FormatTime(n.Since))
	}
	return store.DeleteAll(ctx, n.key)
}

// GetTableFile takes a result of PutTableFile.
func GetTableFile(ctx context.Context, store Store, key string) ([]byte, error) {
	return getVerified(ctx, store, key)
}

// indexHeader has the length of the time in microseconds as its Sequence.
type indexHeader struct {
	header
	Contents any `json:"contents"`
}

func (n IndexName) getObject() Object {
	return Object{Key: n.key, Sequence: uint64(n.Until.Sub(n.Since).Microseconds()), Time: n.Since}
}

// PutIndex stores contents as JSON, and returns n as ListIndexes does.
func (n IndexName) PutIndex(ctx context.Context, store Store, contents any) (IndexName, error) {
	microseconds, marker := n.getObject().Sequence, revisionMarker
	data, err := encodeObject(indexFormat, indexHeader{n.Timeline.newHeader(microseconds, n.Since), contents})
	if err != nil {
		return n, err
	}
	if n.IsOutdated {
		marker = ""
	}
	n.key = fmt.Sprintf("%s%s%s-%d-%s%s", n.Timeline.getDayPath(n.Since), indexDirectory, n.formatStart(), microseconds, marker, computeChecksum(data))
	return n, store.Put(ctx, n.key, data)
}

// IsSameObject compares two stored indexes.
func (n IndexName) IsSameObject(other IndexName) bool { return n.key == other.key }

// GetIndex decodes the contents of a result of ListIndexes into the pointer contents.
func (n IndexName) GetIndex(ctx context.Context, store Store, contents any) error {
	_, err := n.Timeline.openObject(ctx, store, n.getObject(), indexFormat, &indexHeader{Contents: contents})
	return err
}

func (t Timeline) listDayIndexes(ctx context.Context, store Store, dayStart time.Time) (indexes []IndexName, err error) {
	directory := t.getDayPath(dayStart) + indexDirectory
	names, err := store.List(ctx, directory)
	for _, name := range names {
		fields := indexPattern.FindStringSubmatch(name)
		if fields == nil {
			continue
		}
		microseconds, _ := strconv.ParseInt(fields[3], 10, 64)
		if since, err := time.Parse(time.DateOnly+timeOfDayLayout, dayStart.Format(time.DateOnly)+fields[2]); err == nil && microseconds > 0 {
			indexes = append(indexes, IndexName{t, since, since.Add(time.Duration(microseconds) * time.Microsecond), fields[1] == "day", fields[4] == "", directory + name})
		}
	}
	return indexes, err
}

// ListIndexes returns the indexes that overlap the time from since until until, in no order.
func (t Timeline) ListIndexes(ctx context.Context, store Store, since, until time.Time) ([]IndexName, error) {
	days, err := t.listDays(ctx, store)
	if err != nil {
		return nil, err
	}
	// A period can reach into the next day.
	days = slices.DeleteFunc(days, func(dayStart time.Time) bool { return !dayStart.Before(until) || !dayStart.Add(2*day).After(since) })
	indexes, err := listInParallel(days, func(dayStart time.Time) ([]IndexName, error) { return t.listDayIndexes(ctx, store, dayStart) })
	return slices.DeleteFunc(indexes, func(name IndexName) bool { return !name.Until.After(since) || !name.Since.Before(until) }), err
}

// ListLastIndexes returns the indexes of the last day that has any, in no order.
func (t Timeline) ListLastIndexes(ctx context.Context, store Store) (indexes []IndexName, err error) {
	days, err := t.listDays(ctx, store)
	for index := len(days) - 1; err == nil && index >= 0 && len(indexes) == 0; index-- {
		indexes, err = t.listDayIndexes(ctx, store, days[index])
	}
	return indexes, err
}
