package query

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// segment is the stored keys [start, end) of one partition. An empty end is no bound.
type segment struct {
	start, end string
	read       *wire.RangeRead // nil if it needs a scan
	count      int             // of its entries, if the query counts
	totals     *wire.Totals    // of the same, if it also has a sum
}

// partition is the progress of an Evaluator on one Partition.
type partition struct {
	Partition
	// segments cover the plan's range, in the order of the scans. Unless the query counts, only the last may need a scan.
	segments []*segment
}

// findSegment returns nil if key is outside the range.
func (p *partition) findSegment(key string) *segment {
	for _, s := range p.segments {
		if isInRange(key, s.start, s.end) {
			return s
		}
	}
	return nil
}

// recordPage makes s the keys that read covers. The others become a segment of their own.
func (p *partition) recordPage(s *segment, read *wire.RangeRead) {
	var rest *segment
	if read.End != s.end {
		rest = &segment{start: read.End, end: s.end}
	} else if read.Start != s.start {
		rest = &segment{start: s.start, end: read.Start}
	}
	read.IsQuery = true
	*s = segment{start: read.Start, end: read.End, read: read}
	if rest != nil {
		p.segments = slices.Insert(p.segments, slices.Index(p.segments, s)+1, rest)
	}
}

// listReads returns the scanned parts of the sort keys [start, end). Adjacent pages of one leader become one read, as of
// the earlier page.
func (p *partition) listReads(start, end string) (reads []*wire.RangeRead) {
	var last *wire.RangeRead
	for _, s := range p.segments {
		if s.read == nil {
			continue
		}
		read := s.read.CloneVT()
		if read.Start = max(read.Start, p.Prefix+start); end != "" && (read.End == "" || p.Prefix+end < read.End) {
			read.End = p.Prefix + end
		}
		switch hasSameLeader := last != nil && last.LeaderIndex == read.LeaderIndex; {
		case read.End != "" && read.Start >= read.End:
		case hasSameLeader && last.End == read.Start:
			last.End, last.ChangeCount = read.End, min(last.ChangeCount, read.ChangeCount)
		case hasSameLeader && last.Start == read.End:
			last.Start, last.ChangeCount = read.Start, min(last.ChangeCount, read.ChangeCount)
		default:
			reads, last = append(reads, read), read
		}
	}
	return reads
}
