package recoverymodel

import (
	"fmt"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
)

const (
	maxNodeCount = 6
	maxTermCount = 16
	maxCopyCount = 3
)

type nodeSet uint8

func makeSet(index int) nodeSet            { return 1 << index }
func makeRange(count int) nodeSet          { return makeSet(count) - 1 }
func (s nodeSet) hasMember(index int) bool { return s&makeSet(index) != 0 }
func (s nodeSet) countMembers() int        { return bits.OnesCount8(uint8(s)) }
func (s nodeSet) getFirst() int            { return bits.TrailingZeros8(uint8(s)) }

func (s nodeSet) isMajorityOf(voters nodeSet) bool {
	return 2*(s&voters).countMembers() > voters.countMembers()
}

func (s nodeSet) iterateMembers() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0; rest &= rest - 1 {
			if !yield(rest.getFirst()) {
				return
			}
		}
	}
}

func getName(index int) string { return fmt.Sprint("n", index) }

func (s nodeSet) listNames() (names []string) {
	for index := range s.iterateMembers() {
		names = append(names, getName(index))
	}
	return names
}

// entrySet is a log. Bit 2t is the first entry of term t, and bit 2t+1 the membership change of that term.
type entrySet uint32

const changeEntries entrySet = 0xaaaaaaaa

func getFirstEntry(term uint8) entrySet  { return 1 << (2 * term) }
func getChangeEntry(term uint8) entrySet { return 2 << (2 * term) }

// getEnd orders logs as Raft does, by the term and index of their last entries.
func (log entrySet) getEnd() uint8 { return uint8(bits.Len32(uint32(log))) }

func (log entrySet) countChanges() uint8 { return uint8(bits.OnesCount32(uint32(log & changeEntries))) }

// findChange returns the entry that leads to version, which counts from 1.
func (log entrySet) findChange(version uint8) entrySet {
	changes := log & changeEntries
	for range version - 1 {
		changes &= changes - 1
	}
	return changes & -changes
}

// record is a shutdown record, unless it is the zero value.
type record struct {
	excludedPeer nodeSet
	version      uint8
}

func (r record) exists() bool { return r.excludedPeer != 0 }

type disk struct {
	log entrySet
	// version counts the membership changes of log that the node has applied.
	term, floor, version                 uint8
	hasVoted, isRecovered, hasLostWrites bool
	record                               record
	incarnations                         [maxNodeCount]uint8
}

// report is recovery.Report. floor is at least logEnd.
type report struct {
	term, logEnd, floor, version, latestVersion uint8
	voters                                      nodeSet
	isRecovered, hasLostWrites                  bool
}

type round struct {
	reporters nodeSet
	reports   [maxNodeCount]report
}

type role uint8

const (
	follower role = iota
	candidate
	leader
)

type node struct {
	disk
	role role
	// supporters holds a candidate's votes, or the acknowledgements of a leader's last entry.
	supporters     nodeSet
	verifiedRecord record
	round          round
	// isDamaged and isDown are visible only to the checker.
	isDamaged, isDown bool
}

type diskCopy struct {
	disk
	owner nodeSet
}

// budget limits the faults of one run. A stop is permanent; any other outage is a node that is not scheduled.
type budget struct{ stops, restarts, reboots, shutdowns, rollbacks, wipes, changes uint8 }

type verdict uint8

const (
	pass verdict = iota
	dataLoss
	twoLeaders
	stall
	// mismatch means that package recovery has decided otherwise than the model.
	mismatch
)

func (v verdict) String() string {
	return [...]string{"pass", "data loss", "two leaders", "stall", "mismatch"}[v]
}

type state struct {
	nodes  [maxNodeCount]node
	copies [maxCopyCount]diskCopy
	// memberships holds the voters after the change of each term. Element 0 is the first membership.
	memberships [maxTermCount]nodeSet
	remaining   budget
	// elected has the first entry of each term that has had a leader.
	committed, elected entrySet
	verdict            verdict
}

// getVoters returns the membership after the first version changes of log.
func (s *state) getVoters(log entrySet, version uint8) nodeSet {
	if version == 0 {
		return s.memberships[0]
	}
	return s.memberships[bits.TrailingZeros32(uint32(log.findChange(version)))/2]
}

func (s *state) getAppliedVoters(index int) nodeSet {
	return s.getVoters(s.nodes[index].log, s.nodes[index].version)
}

func (s *state) getCommittedVoters() nodeSet {
	return s.getVoters(s.committed, s.committed.countChanges())
}

func (s *state) countCopies() (count int) {
	for count < maxCopyCount && s.copies[count].owner != 0 {
		count++
	}
	return count
}

var fingerprintSeed = maphash.MakeSeed()

// computeFingerprint hashes the state after sorting the nodes, so that most symmetric states are visited once.
func (s *state) computeFingerprint(nodeCount int) uint64 {
	var keys [maxNodeCount]uint64
	order := permutation{0, 1, 2, 3, 4, 5}
	for index := range nodeCount {
		keys[index] = s.computeSortKey(index)
	}
	slices.SortStableFunc(order[:nodeCount], func(a, b int) int { return int(keys[a]>>1) - int(keys[b]>>1) })

	sorted := *s
	for position, index := range order[:nodeCount] {
		n := s.nodes[index]
		n.disk = order.permuteDisk(n.disk)
		n.supporters = order.permuteSet(n.supporters)
		n.verifiedRecord.excludedPeer = order.permuteSet(n.verifiedRecord.excludedPeer)
		n.round.reporters = order.permuteSet(n.round.reporters)
		for reportPosition, reporter := range order {
			permuted := s.nodes[index].round.reports[reporter]
			permuted.voters = order.permuteSet(permuted.voters)
			n.round.reports[reportPosition] = permuted
		}
		sorted.nodes[position] = n
	}
	for slot, saved := range s.copies[:s.countCopies()] {
		sorted.copies[slot] = diskCopy{order.permuteDisk(saved.disk), order.permuteSet(saved.owner)}
	}
	for term, voters := range s.memberships {
		sorted.memberships[term] = order.permuteSet(voters)
	}
	return maphash.Comparable(fingerprintSeed, sorted)
}

// computeSortKey depends on no node's index.
func (s *state) computeSortKey(index int) uint64 {
	n := &s.nodes[index]
	key := uint64(n.log)
	for _, value := range []uint8{n.term, n.floor, n.version, n.incarnations[index], uint8(n.role), uint8(n.round.reporters.countMembers())} {
		key = key*131 + uint64(value)
	}
	for _, flag := range []bool{
		n.hasVoted, n.isRecovered, n.isDamaged, n.isDown, n.record.exists(), s.memberships[0].hasMember(index), s.copies[0].owner.hasMember(index),
	} {
		if key *= 2; flag {
			key++
		}
	}
	for peer := range s.nodes {
		other := &s.nodes[peer]
		key += 977 * (uint64(n.incarnations[peer]) + 31*uint64(other.supporters>>index&1+other.round.reporters>>index&1*2+other.record.excludedPeer>>index&1*4))
	}
	return key
}

// permutation holds the former index of the node at each position.
type permutation [maxNodeCount]int

func (p *permutation) permuteSet(set nodeSet) (permuted nodeSet) {
	if set == 0 {
		return 0
	}
	for position, index := range p {
		permuted |= set >> index & 1 << position
	}
	return permuted
}

func (p *permutation) permuteDisk(original disk) disk {
	permuted := original
	permuted.record.excludedPeer = p.permuteSet(original.record.excludedPeer)
	for position, index := range p {
		permuted.incarnations[position] = original.incarnations[index]
	}
	return permuted
}
