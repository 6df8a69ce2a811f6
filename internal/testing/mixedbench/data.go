package mixedbench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
)

// errViolation marks inconsistent data. The client returns a function's error only after validating its reads.
var errViolation = errors.New("invariant violated")

// record is a decoded object. A root's amount is the sum of its members' amounts. The amounts of all roots sum
// to zero, and so do those of a pair of items.
type record struct {
	key    string
	amount int64
	// commitCount is incremented in one object by each transaction that writes clusters or the settings.
	commitCount int64
	links       []string
	// paddingBytes is the length of the value after its header and links.
	paddingBytes int
}

// headerBytes is the size of a value's amount and commitCount. The links, a NUL byte and the padding follow.
const headerBytes = 16

func decodeRecord(object qgraph.Object) (record, error) {
	if len(object.Value) <= headerBytes {
		return record{}, fmt.Errorf("%w: %s is absent or truncated", errViolation, object.Key)
	}
	links, padding, _ := bytes.Cut(object.Value[headerBytes:], []byte{0})
	r := record{
		key: object.Key, links: strings.Fields(string(links)), paddingBytes: len(padding),
		amount:      int64(binary.BigEndian.Uint64(object.Value)),
		commitCount: int64(binary.BigEndian.Uint64(object.Value[8:])),
	}
	for _, ref := range object.Refs {
		r.links = append(r.links, ref.Key)
	}
	return r, nil
}

// decodeRecords decodes the results of a read.
func decodeRecords(objects []qgraph.Object, err error) ([]record, error) {
	records := make([]record, len(objects))
	for index := 0; index < len(objects) && err == nil; index++ {
		records[index], err = decodeRecord(objects[index])
	}
	return records, err
}

func readRecord(tx *qgraph.Tx, key string) (record, error) {
	records, err := decodeRecords(tx.GetMany(key))
	if err != nil {
		return record{}, err
	}
	return records[0], nil
}

func sumAmounts(records []record) (sum int64) {
	for _, r := range records {
		sum += r.amount
	}
	return sum
}

// DataSet names, loads and checks the objects of an application.
type DataSet struct {
	Application
	prefix                 string
	clusterZipf, rangeZipf []float64
}

// NewDataSet returns the objects of application, whose keys start with prefix.
func NewDataSet(application Application, prefix string) *DataSet {
	return &DataSet{
		Application: application, prefix: prefix,
		clusterZipf: newZipf(application.ClusterCount, application.Skew),
		rangeZipf:   newZipf(application.RangeCount, application.Skew),
	}
}

func (d *DataSet) formatSettingsKey() string { return d.prefix + "settings" }

func (d *DataSet) formatRootKey(cluster int) string {
	return d.prefix + "root/" + strconv.Itoa(cluster%d.ClusterCount)
}

func (d *DataSet) formatRangePrefix(rangeIndex int) string {
	return d.prefix + "{range" + strconv.Itoa(rangeIndex%d.RangeCount) + "}/"
}

// formatPairKeys returns the keys of a pair's items, one in each half of the range with the given prefix.
func formatPairKeys(prefix string, pair int) []string {
	return []string{prefix + "a/" + strconv.Itoa(pair), prefix + "b/" + strconv.Itoa(pair)}
}

// formatSecondKey returns the key of a pair's second item.
func formatSecondKey(firstKey string) string { return strings.Replace(firstKey, "}/a/", "}/b/", 1) }

func (d *DataSet) writeRecords(tx *qgraph.Tx, records ...record) error {
	for _, r := range records {
		value := binary.BigEndian.AppendUint64(make([]byte, 0, headerBytes+1+r.paddingBytes), uint64(r.amount))
		value = binary.BigEndian.AppendUint64(value, uint64(r.commitCount))
		var refs []qgraph.Ref
		for _, link := range r.links {
			if d.HasReferences {
				refs = append(refs, qgraph.Ref{Label: "member", Key: link})
			} else {
				value = append(append(value, link...), ' ')
			}
		}
		if err := tx.Put(r.key, append(value, make([]byte, 1+r.paddingBytes)...), refs...); err != nil {
			return err
		}
	}
	return nil
}

func (d *DataSet) writePair(tx *qgraph.Tx, keys []string, amount int64) error {
	paddingBytes := d.ItemBytes - headerBytes - 1
	return d.writeRecords(tx,
		record{key: keys[0], amount: amount, paddingBytes: paddingBytes},
		record{key: keys[1], amount: -amount, paddingBytes: paddingBytes})
}

func deletePair(tx *qgraph.Tx, keys []string) error {
	return errors.Join(tx.Delete(keys[0]), tx.Delete(keys[1]))
}

// load writes the initial objects, and replaces those of an earlier run of the same application.
func (d *DataSet) load(ctx context.Context, client *qgraph.Client) error {
	const concurrency = 8
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, function := range d.ListLoadFunctions() {
		group.Go(func() error { return bulk.Retry(func() error { return client.Update(ctx, function) }) })
	}
	return group.Wait()
}

// ListLoadFunctions returns the independent transactions that write the initial objects.
func (d *DataSet) ListLoadFunctions() (functions []func(*qgraph.Tx) error) {
	const batchObjectCount, batchBytes = 500, 1 << 20
	// writeInBatches calls write for each index below count. One call writes objectCount objects of objectBytes.
	writeInBatches := func(count, objectCount, objectBytes int, write func(tx *qgraph.Tx, index int) error) {
		batchSize := max(1, min(batchObjectCount, batchBytes/objectBytes)/objectCount)
		for start := 0; start < count; start += batchSize {
			writeBatch := func(tx *qgraph.Tx) (err error) {
				for index := start; index < min(count, start+batchSize) && err == nil; index++ {
					err = write(tx, index)
				}
				return err
			}
			functions = append(functions, writeBatch)
		}
	}
	writeInBatches(1, 1, headerBytes, func(tx *qgraph.Tx, _ int) error {
		return d.writeRecords(tx, record{key: d.formatSettingsKey()})
	})
	writeInBatches(d.ClusterCount, d.MemberCount, d.MemberBytes, d.writeInitialCluster)
	writeInBatches(d.RangeCount*d.PairCount, 2, d.ItemBytes, func(tx *qgraph.Tx, index int) error {
		keys := formatPairKeys(d.formatRangePrefix(index/d.PairCount), index%d.PairCount)
		if index%2 == 1 {
			return deletePair(tx, keys)
		}
		return d.writePair(tx, keys, int64(index+1))
	})
	return functions
}

func (d *DataSet) writeInitialCluster(tx *qgraph.Tx, cluster int) error {
	records := []record{{key: d.formatRootKey(cluster)}}
	for index := range d.MemberCount {
		key := d.prefix + "member/" + strconv.Itoa(index*d.ClusterCount+cluster)
		records[0].links = append(records[0].links, key)
		records = append(records, record{key: key, paddingBytes: d.MemberBytes - headerBytes - 1})
	}
	return d.writeRecords(tx, records...)
}

// readClusters returns the roots of count clusters from first, followed by their members. It checks each root's sum.
func (d *DataSet) readClusters(tx *qgraph.Tx, first, count int) ([]record, error) {
	rootKeys := make([]string, count)
	for index := range rootKeys {
		rootKeys[index] = d.formatRootKey(first + index)
	}
	records, err := d.followLinks(tx, rootKeys)
	if err != nil {
		return nil, err
	}
	members := records[count:]
	for _, root := range records[:count] {
		if len(members) < len(root.links) || sumAmounts(members[:len(root.links)]) != root.amount {
			return nil, fmt.Errorf("%w: the members of %s do not sum to its amount, %d", errViolation, root.key, root.amount)
		}
		members = members[len(root.links):]
	}
	return records, nil
}

func (d *DataSet) followLinks(tx *qgraph.Tx, rootKeys []string) ([]record, error) {
	if d.HasReferences {
		return decodeRecords(tx.Traverse(qgraph.Traversal{Roots: rootKeys, Depth: 1}))
	}
	roots, err := decodeRecords(tx.GetMany(rootKeys...))
	if err != nil {
		return nil, err
	}
	var memberKeys []string
	for _, root := range roots {
		memberKeys = append(memberKeys, root.links...)
	}
	members, err := decodeRecords(tx.GetMany(memberKeys...))
	return append(roots, members...), err
}

// checkRange scans a range in pages of pageSize items, or in one if pageSize is zero, and checks its sum.
func checkRange(tx *qgraph.Tx, prefix string, pageSize int) error {
	var sum int64
	for options := (qgraph.ScanOptions{Limit: pageSize}); ; {
		items, err := decodeRecords(tx.Scan(prefix, options))
		if err != nil {
			return err
		}
		if sum += sumAmounts(items); pageSize == 0 || len(items) < pageSize {
			break
		}
		options.After = items[len(items)-1].key
	}
	if sum != 0 {
		return fmt.Errorf("%w: the items under %s sum to %d, expected 0", errViolation, prefix, sum)
	}
	return nil
}

// check verifies all sums, and returns the number of commits that the objects hold.
func (d *DataSet) check(ctx context.Context, client *qgraph.Client) (commitCount int64, err error) {
	checkAll := func(tx *qgraph.Tx) error {
		records, err := d.readClusters(tx, 0, d.ClusterCount)
		if err != nil {
			return err
		}
		if sum, expected := sumAmounts(records), d.ClusterCount*(d.MemberCount+1); sum != 0 || len(records) != expected {
			return fmt.Errorf("%w: %d objects sum to %d, expected %d that sum to 0", errViolation, len(records), sum, expected)
		}
		settings, err := readRecord(tx, d.formatSettingsKey())
		commitCount = settings.commitCount
		for _, r := range records {
			commitCount += r.commitCount
		}
		for index := 0; index < d.RangeCount && err == nil; index++ {
			err = checkRange(tx, d.formatRangePrefix(index), 0)
		}
		return err
	}
	err = bulk.Retry(func() error { return client.View(ctx, checkAll) })
	return commitCount, err
}
