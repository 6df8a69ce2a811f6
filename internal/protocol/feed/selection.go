package feed

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// selection is the keys whose changes a reader gets. The session server applies it to the merged transactions, so readers
// with different selections share those.
type selection struct {
	prefixes, excludedPrefixes []string
	key                        string // unless it is empty, the only one
}

func (s *selection) contains(key string) bool {
	return (s.key == "" || key == s.key) && wire.HasAnyPrefix(key, s.prefixes) && !wire.HasAnyPrefix(key, s.excludedPrefixes)
}

// selectChanges returns t with only the changes of the keys in s. It has no keys if there are none.
func (s *selection) selectChanges(t *transaction) transaction {
	selectedCount := 0
	for _, key := range t.keys {
		if s.contains(key) {
			selectedCount++
		}
	}
	switch selectedCount {
	case len(t.keys):
		return *t
	case 0:
		return transaction{}
	}
	var page wire.FeedPage
	wire.MustDecode(t.encoded, &page)
	selected, isHidden := page.Transactions[0], func(key string) bool { return !s.contains(key) }
	selected.Changes = slices.DeleteFunc(selected.Changes, func(change *wire.FeedChange) bool { return isHidden(change.Key) })
	return transaction{t.cursor, slices.DeleteFunc(slices.Clone(t.keys), isHidden), wire.Encode(&page)}
}

// newSelection returns the keys that caller reads with request: by default, all that it may.
func newSelection(caller *wire.FeedCaller, request *wire.ReadFeedRequest) (selection, *wire.Failure) {
	s := selection{prefixes: request.Prefixes, excludedPrefixes: request.ExcludedPrefixes, key: request.Key}
	switch {
	case request.IsComplete && !caller.GetIsAdmin():
		return s, wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED, "%q may not back up changes: that needs the admin right", caller.GetName())
	case s.key != "" && checkPrefixes(caller, []string{s.key}) != nil:
		return s, wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED, "%q may not read the changes of key %q", caller.GetName(), s.key)
	case len(s.prefixes) > 0:
		return s, checkPrefixes(caller, s.prefixes)
	case caller.GetIsAdmin():
		s.prefixes = []string{""}
	default:
		s.prefixes = caller.ReadablePrefixes
	}
	return s, nil
}

func newConsumerSelection(stored *wire.Consumer) selection {
	if len(stored.Prefixes) == 0 {
		return selection{prefixes: []string{""}, excludedPrefixes: stored.ExcludedPrefixes}
	}
	return selection{prefixes: stored.Prefixes, excludedPrefixes: stored.ExcludedPrefixes}
}

func checkPrefixes(caller *wire.FeedCaller, prefixes []string) *wire.Failure {
	for _, prefix := range prefixes {
		if !caller.GetIsAdmin() && !wire.HasAnyPrefix(prefix, caller.GetReadablePrefixes()) {
			return wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED, "%q may not read the changes of prefix %q", caller.GetName(), prefix)
		}
	}
	return nil
}
