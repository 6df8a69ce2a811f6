package mixedbench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/dalmoor-freight/qgraph"
)

// transaction is one run of a transaction's function. Every run of one transaction draws the same random numbers.
type transaction struct {
	*DataSet
	tx     *qgraph.Tx
	kind   Kind
	random *rand.Rand
	// elapsed is the time from the start of the load to the transaction's arrival.
	elapsed   time.Duration
	runNumber int // counted from 1
	sleep     func(time.Duration)
}

// NewFunction returns the function of a transaction of kind that arrives elapsed after the start of the load. It
// draws its choices from seed, and spends its think time in sleep.
func (d *DataSet) NewFunction(kind Kind, seed uint64, elapsed time.Duration, sleep func(time.Duration)) func(*qgraph.Tx) error {
	t, run := transaction{DataSet: d, kind: kind, elapsed: elapsed, sleep: sleep}, d.getBehavior(kind).run
	return func(tx *qgraph.Tx) error {
		t.tx, t.random, t.runNumber = tx, rand.New(rand.NewPCG(seed, 0)), t.runNumber+1
		if t.random.Float64() < d.SettingsReadFraction {
			if _, err := readRecord(tx, d.formatSettingsKey()); err != nil {
				return err
			}
		}
		return run(&t)
	}
}

func (t *transaction) spendThinkTime() {
	if t.kind.ThinkTime > 0 && (t.kind.ThinkingRun == 0 || t.kind.ThinkingRun == t.runNumber) {
		t.sleep(t.kind.ThinkTime)
	}
}

// chooseIndex draws a cluster or a range from the cumulative probabilities of their ranks.
func (t *transaction) chooseIndex(cumulative []float64) int {
	const ranksPerPeriod = 7
	rank, _ := slices.BinarySearch(cumulative, t.random.Float64())
	if t.HotPeriod > 0 {
		rank += ranksPerPeriod * int(t.elapsed/t.HotPeriod)
	}
	return rank % len(cumulative)
}

func (t *transaction) chooseRangePrefix() string {
	return t.formatRangePrefix(t.chooseIndex(t.rangeZipf))
}

// readRoots reads the root of a cluster that is chosen by popularity and, unless isLocal, that of any other.
func (t *transaction) readRoots(isLocal bool) ([]record, error) {
	cluster := t.chooseIndex(t.clusterZipf)
	keys := []string{t.formatRootKey(cluster)}
	if !isLocal {
		keys = append(keys, t.formatRootKey(cluster+1+t.random.IntN(t.ClusterCount-1)))
	}
	return decodeRecords(t.tx.GetMany(keys...))
}

// readMemberChain reads DependentReadCount members of root in sequence, and returns the last one and its index.
func (t *transaction) readMemberChain(root record) (member record, index int, err error) {
	member = root
	for step := 0; step < t.DependentReadCount && err == nil; step++ {
		choice := t.random.Uint64()
		if t.IsKeyChosenByValue {
			choice += uint64(member.amount + member.commitCount)
		}
		index = int(choice % uint64(len(root.links)))
		member, err = readRecord(t.tx, root.links[index])
	}
	return member, index, err
}

// commitRecords spends the think time, and writes records with one more commit in the first.
func (t *transaction) commitRecords(records ...record) error {
	t.spendThinkTime()
	records[0].commitCount++
	return t.writeRecords(t.tx, records...)
}

// transferAmount moves an amount between two members, of one cluster or of two.
func (t *transaction) transferAmount() error {
	isLocal, amount := t.random.Float64() < t.Locality, 1+t.random.Int64N(1000)
	roots, err := t.readRoots(isLocal)
	if err != nil {
		return err
	}
	source, index, err := t.readMemberChain(roots[0])
	if err != nil {
		return err
	}
	links := roots[len(roots)-1].links
	target, err := readRecord(t.tx, links[(index+1+t.random.IntN(len(links)-1))%len(links)])
	if err != nil {
		return err
	}
	source.amount -= amount
	roots[0].amount -= amount
	target.amount += amount
	roots[len(roots)-1].amount += amount
	if isLocal && !t.IsRootAlwaysWritten {
		roots = nil
	}
	return t.commitRecords(append(roots, source, target)...)
}

func (t *transaction) lookUpMember() error {
	roots, err := t.readRoots(true)
	if err == nil {
		_, _, err = t.readMemberChain(roots[0])
	}
	return err
}

// relinkMember moves the oldest member of the larger of two clusters to the other, unless only two are left.
func (t *transaction) relinkMember() error {
	const minMemberCount = 2
	roots, err := t.readRoots(false)
	if err != nil {
		return err
	}
	source, target := roots[0], roots[1]
	if len(source.links) < len(target.links) {
		source, target = target, source
	}
	member, err := readRecord(t.tx, source.links[0])
	if err != nil {
		return err
	}
	if len(source.links) > minMemberCount {
		source.links, source.amount = source.links[1:], source.amount-member.amount
		target.links, target.amount = append(target.links, member.key), target.amount+member.amount
	}
	return t.commitRecords(source, target)
}

func (t *transaction) viewClusters() error {
	_, err := t.readClusters(t.tx, t.chooseIndex(t.clusterZipf), t.kind.Size)
	if err == nil {
		t.spendThinkTime()
	}
	return err
}

func (t *transaction) rewriteClusters() error {
	records, err := t.readClusters(t.tx, t.chooseIndex(t.clusterZipf), t.kind.Size)
	if err != nil {
		return err
	}
	return t.commitRecords(records...)
}

func (t *transaction) updateSettings() error {
	settings, err := readRecord(t.tx, t.formatSettingsKey())
	if err != nil {
		return err
	}
	return t.commitRecords(settings)
}

// togglePairs deletes the items of kind.Size consecutive pairs of slots, or creates them where they are absent.
func (t *transaction) togglePairs() error {
	prefix, first := t.chooseRangePrefix(), t.random.IntN(t.PairCount)
	var keys []string
	for index := range t.kind.Size {
		keys = append(keys, formatPairKeys(prefix, (first+index)%t.PairCount)...)
	}
	items, err := t.tx.GetMany(keys...)
	for index := 0; index < len(keys) && err == nil; index += 2 {
		switch pairKeys := keys[index : index+2]; {
		case items[index].Exists != items[index+1].Exists:
			err = fmt.Errorf("%w: only one of %v exists", errViolation, pairKeys)
		case items[index].Exists:
			err = deletePair(t.tx, pairKeys)
		default:
			err = t.writePair(t.tx, pairKeys, 1+t.random.Int64N(1<<40))
		}
	}
	return err
}

// dequeuePair deletes one of the first kind.Size pairs of a range, and writes another pair without reading it.
func (t *transaction) dequeuePair() error {
	prefix, newPair := t.chooseRangePrefix(), t.random.IntN(t.PairCount)
	items, err := t.tx.Scan(prefix+"a/", qgraph.ScanOptions{Limit: t.kind.Size})
	if err == nil && len(items) > 0 {
		key := items[t.random.IntN(len(items))].Key
		err = deletePair(t.tx, []string{key, formatSecondKey(key)})
	}
	if err != nil {
		return err
	}
	return t.writePair(t.tx, formatPairKeys(prefix, newPair), 1+t.random.Int64N(1<<40))
}

func (t *transaction) scanRange() error { return checkRange(t.tx, t.chooseRangePrefix(), t.kind.Size) }

// viewFirstPages uses ranges as an index: it scans the first page of several, and then reads each item's pair.
func (t *transaction) viewFirstPages() error {
	var keys []string
	var sum int64
	first := t.chooseIndex(t.rangeZipf)
	for index := range min(maxFirstPageRanges, t.RangeCount) {
		prefix := t.formatRangePrefix(first+index) + "a/"
		items, err := decodeRecords(t.tx.Scan(prefix, qgraph.ScanOptions{Limit: t.kind.Size}))
		if err != nil {
			return err
		}
		sum += sumAmounts(items)
		for _, item := range items {
			keys = append(keys, formatSecondKey(item.key))
		}
	}
	items, err := decodeRecords(t.tx.GetMany(keys...))
	if sum += sumAmounts(items); err == nil && sum != 0 {
		return fmt.Errorf("%w: the first pages from range %d and their pairs sum to %d, expected 0", errViolation, first, sum)
	}
	return err
}

// viewAbsentKeys reads kind.Size keys that never exist, on the shard of a range.
func (t *transaction) viewAbsentKeys() error {
	prefix, keys := t.chooseRangePrefix(), make([]string, t.kind.Size)
	for index := range keys {
		keys[index] = prefix + "absent/" + strconv.Itoa(index)
	}
	objects, err := t.tx.GetMany(keys...)
	if index := slices.IndexFunc(objects, func(object qgraph.Object) bool { return object.Exists }); index >= 0 {
		return fmt.Errorf("%w: %s exists, but was never written", errViolation, keys[index])
	}
	return err
}
