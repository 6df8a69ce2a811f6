package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// selectedFeed is what one request has read of a partition, a key or a period, in consecutive pages. The model checks the whole
// feed, so this only has to equal its part of that.
type selectedFeed struct {
	request      *wire.ReadFeedRequest
	transactions []*wire.FeedTransaction
	cursor       string
}

// readSelections reads one random selection after another, until it has read one of the final state.
func (s *simulation) readSelections(c changefeed.Client, t *task) {
	for finalCount := 0; !t.isStopped && finalCount < 3; {
		if s.isStateFinal {
			finalCount++
		}
		request := s.drawSelection()
		selected := &selectedFeed{request: request, cursor: request.After}
		t.deadline = never
		err := c.ReadRange(t, request, func(page *wire.FeedPage) error {
			selected.transactions, selected.cursor = append(selected.transactions, page.Transactions...), page.Cursor
			return nil
		})
		if err == nil && request.Through != "" && selected.cursor != max(request.Through, strings.TrimPrefix(request.After, feedcursor.Earliest)) {
			s.failf("the read %v has ended at the cursor %s", request, selected.cursor)
		}
		if selected.cursor != request.After {
			s.selectedFeeds = append(s.selectedFeeds, selected)
			s.counters["sim_selected_transactions"] += uint64(len(selected.transactions))
		}
		if !needsVersion3(err) {
			s.checkClientError(err)
		}
		if t.deadline = never; !s.isStateFinal {
			_ = t.sleep(s.random.drawAround(s.config.faultPhase/8) + pollInterval) // the loop checks isStopped
		}
	}
}

// needsVersion3 is true of a refusal by a server that has yet to learn of the upgrade.
func needsVersion3(err error) bool {
	return errors.Is(err, txn.ErrInvalid) && strings.Contains(err.Error(), wire.FeedNeedsVersion3.Message)
}

// drawSelection takes its keys, times and cursors from what the reader of the whole feed has got so far.
func (s *simulation) drawSelection() *wire.ReadFeedRequest {
	r, request := s.random, &wire.ReadFeedRequest{After: feedcursor.Earliest}
	var known []*wire.FeedTransaction
	for _, followed := range s.feeds {
		for _, page := range followed.pages {
			known = append(known, page.Transactions...)
		}
	}
	if len(known) == 0 || r.drawBool(0.6) {
		request.PartitionCount = drawElement[uint32](r, 2, 3, 16)
		request.PartitionIndex = r.Uint32N(request.PartitionCount)
	}
	if len(known) == 0 {
		return request
	}
	if request.PartitionCount == 0 && r.drawBool(0.7) {
		request.Key, request.Limit = drawElement(r, drawElement(r, known...).Changes...).Key, drawElement[uint32](r, 0, 50)
	}
	if r.drawBool(0.3) {
		request.ExcludedPrefixes = []string{drawElement(r, known...).Changes[0].Key}
	}
	if r.drawBool(0.3) {
		request.SinceUs = drawElement(r, known...).WallTimeUs
	}
	if r.drawBool(0.5) {
		request.After = drawElement(r, known...).Cursor
	}
	if r.drawBool(0.5) {
		request.Through = drawElement(r, known...).Cursor
	}
	return request
}

// selectTransactions returns the part of feed that request selects, apart from its cursors.
func selectTransactions(feed []*wire.FeedTransaction, request *wire.ReadFeedRequest) (selected []*wire.FeedTransaction) {
	for _, t := range feed {
		t = t.CloneVT()
		t.Changes = slices.DeleteFunc(t.Changes, func(change *wire.FeedChange) bool {
			return feedcursor.FindPartition(change.Key, request.PartitionCount) != request.PartitionIndex || request.Key != "" && change.Key != request.Key ||
				slices.ContainsFunc(request.ExcludedPrefixes, func(prefix string) bool { return strings.HasPrefix(change.Key, prefix) })
		})
		if len(t.Changes) > 0 && t.WallTimeUs >= request.SinceUs {
			selected = append(selected, t)
		}
	}
	return selected
}

func (f *selectedFeed) check(feed []*wire.FeedTransaction) error {
	expected := slices.DeleteFunc(selectTransactions(feed, f.request), func(t *wire.FeedTransaction) bool {
		return f.request.After != feedcursor.Earliest && t.Cursor <= f.request.After || t.Cursor > f.cursor
	})
	for i := range max(len(expected), len(f.transactions)) {
		if i >= min(len(expected), len(f.transactions)) || !wire.Equal(expected[i], f.transactions[i]) {
			return fmt.Errorf("transaction %d of the read %v is %.300v, expected %.300v", i, f.request,
				f.transactions[i:min(i+1, len(f.transactions))], expected[i:min(i+1, len(expected))])
		}
	}
	return nil
}
