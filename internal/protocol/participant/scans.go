package participant

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/rangeset"
	"github.com/dalmoor-freight/qgraph/internal/base/totals"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/versions"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// evaluateScan reads one page of a range as it is now, off the event loop.
func (ir *itemReader) evaluateScan(r *request) {
	scan, budget := r.message.Scan, &ir.executor.budget
	r.isReferenced = true
	if !ir.partition.PreparePage(storage.Bodies, func() { ir.loader.finishLoad(r) }) {
		r.loadCount++
		return
	}
	if !ir.requests.chargeResponse(r, itemCost+lockEntryCost*ir.objects.locks.Len(), 0) {
		return
	}
	scanned := rangeset.New().Add(scan.Start, scan.End)
	if blocker := ir.objects.locks.FindUndecidedRangeWrite(scanned, r.barrier); blocker != nil {
		ir.requests.waitFor(r, blocker)
		return
	}
	ir.requests.finish(r)
	if ir.publisher.scannedRanges == nil {
		ir.publisher.scannedRanges = versions.NewRanges(&ir.executor.changeBudget, ir.firstIndex)
	}
	page := ir.buildPage(scan, scanned)
	start, end := page.Start, page.End
	cursor := ir.partition.OpenPage(&page)
	response := &wire.ShardResponse{Range: ir.publisher.scannedRanges.RecordScan(scan)}
	if page.Start != start {
		response.Range.Start, response.Truncated = page.Start, true
	}
	if page.End != end {
		response.Range.End, response.Truncated = page.End, true
	}
	reader := scanReader{
		scan: scan, response: response, limit: uint32(page.MaxItems), readIndex: ir.replica.GetAppliedIndex(),
		shard: ir.number, shardCount: uint32(len(ir.executor.Process.Layout.Shards)),
	}
	window := budget.getWindow(r.from)
	budget.runningScanCount++
	window.runningScanCount++
	ir.host.RunAsync.Read(func() error {
		return errors.Join(reader.readPage(cursor), cursor.Close())
	}, func(err error) {
		if err != nil {
			response = &wire.ShardResponse{Failure: ir.buildDamageFailure()}
		} else {
			ir.publisher.scannedRanges.RecordPage(response.Range, reader.firstKey, scan.IsReverse)
		}
		ir.executor.sendResponse(r.from, r.message, response)
		budget.runningScanCount--
		window.runningScanCount--
		window.lastPageBytes = response.SizeVT()
		ir.requests.recordResponse(window, window.lastPageBytes)
		budget.spentCost += max(window.lastPageBytes, countedItemCost*int(response.ItemCount))
		budget.resumeRequests()
	})
}

// buildPage includes the commits that the leader shows before they are applied to the partition.
func (ir *itemReader) buildPage(scan *wire.ScanRequest, scanned *rangeset.Set) storage.Page {
	page := storage.Page{
		ColumnFamily: storage.Bodies, IsReverse: scan.IsReverse, MaxBytes: maxResponseBytes,
		MaxItems:    int(min(cmp.Or(scan.Limit, keyspace.MaxKeysPerRead), keyspace.MaxKeysPerRead)),
		GetOwnValue: func(key string) []byte { return ir.objects.locks.Find(key).Data.body.encode() },
	}
	page.Start, page.End = ir.publisher.scannedRanges.SkipEmptyKeys(scan)
	for key, o := range ir.objects.locks.All {
		if o.Data.isBodyKnown && scanned.Contains(key) {
			page.OwnKeys = append(page.OwnKeys, key)
		}
	}
	return page
}

// scanReader fills the response to a scan.
type scanReader struct {
	scan              *wire.ScanRequest
	response          *wire.ShardResponse
	limit             uint32
	readIndex         uint64
	shard, shardCount uint32

	firstKey  string // empty if the page has no item
	lastKey   []byte
	byteCount int
	totals    totals.Accumulator // if the scan has a SummedField
}

func (p *scanReader) readPage(cursor *storage.Cursor) error {
	p.totals.SummedField = p.scan.SummedField
	isExhausted, err := cursor.Read(p.addItem)
	if p.scan.SummedField != 0 {
		p.response.Totals = p.totals.BuildTotals()
	}
	switch response := p.response; {
	case isExhausted:
	case p.scan.IsReverse:
		response.Truncated, response.Range.Start = true, string(p.lastKey)
	default:
		response.Truncated, response.Range.End = true, string(p.lastKey)+"\x00"
	}
	return err
}

// addItem returns false if the page is full.
func (p *scanReader) addItem(_ storage.ColumnFamily, key, value []byte) bool {
	scan, response := p.scan, p.response
	if response.ItemCount == p.limit || p.byteCount > maxResponseBytes {
		return false
	}
	if !p.isListed(key, value) {
		return true
	}
	if response.ItemCount++; response.ItemCount == 1 {
		p.firstKey = string(key)
	}
	switch p.lastKey = append(p.lastKey[:0], key...); {
	case scan.SummedField != 0:
		_, sortKey, _ := index.ParseEntryKey(wire.ViewString(key))
		p.totals.AddEntry(sortKey)
	case scan.CountsOnly:
	case scan.VersionsOnly:
		p.byteCount += len(key) + len(value) // a page takes as long to read as one with contents
		response.Items = append(response.Items, &wire.Item{Key: string(key), Version: mustDecodeBody(value).Version})
	case scan.ListsDirectory:
		p.byteCount += len(key)
		response.Items = append(response.Items, &wire.Item{Key: string(key), Location: mustDecodeBody(value).ForwardedTo})
	default:
		body := mustDecodeBody(bytes.Clone(value))
		p.byteCount += len(key) + len(value)
		response.Items = append(response.Items,
			&wire.Item{Key: string(key), Version: body.Version, Content: body.Content, Clock: body.Clock, ReadIndex: p.readIndex})
	}
	return true
}

// isListed tells bodies from forwarding records. A directory has one of the two for each of its objects (P1).
func (p *scanReader) isListed(key, value []byte) bool {
	if p.scan.ListsDirectory {
		return keyspace.FindShard(wire.ViewString(key), p.shardCount) == p.shard
	}
	return !mustDecodeBody(value).isAbsent()
}
