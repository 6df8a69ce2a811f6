package feed

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// fetcherSet has one fetcher for each filter that is in use. Together their chunks have about Config.CacheBytes.
type fetcherSet struct {
	*environment
	fetchers    []*fetcher
	cachedBytes int
}

// getFetcher returns the fetcher on which a read with filter, which may be nil, must start at once.
func (s *fetcherSet) getFetcher(filter *wire.ChangeFilter, isComplete bool) *fetcher {
	index := slices.IndexFunc(s.fetchers, func(f *fetcher) bool {
		return f.isComplete == isComplete && (f.filter == nil) == (filter == nil) && f.filter.GetSinceUs() == filter.GetSinceUs() &&
			f.filter.GetFirstKeyHash() == filter.GetFirstKeyHash() && f.filter.GetLastKeyHash() == filter.GetLastKeyHash()
	})
	if index < 0 {
		index, s.fetchers = len(s.fetchers), append(s.fetchers, &fetcher{environment: s.environment, set: s, filter: filter, isComplete: isComplete})
	}
	return s.fetchers[index]
}

func (s *fetcherSet) hasFetches() bool {
	return slices.ContainsFunc(s.fetchers, func(f *fetcher) bool { return len(f.fetches) > 0 })
}

// makeRoom drops the oldest chunks of the largest fetchers, until addedBytes fit.
func (s *fetcherSet) makeRoom(addedBytes int) {
	for s.cachedBytes > 0 && s.cachedBytes+addedBytes > s.CacheBytes {
		slices.MaxFunc(s.fetchers, func(a, b *fetcher) int { return cmp.Compare(a.cachedBytes, b.cachedBytes) }).dropFirstChunk()
	}
}

// getShareBytes returns the part of the cache that each fetcher can count on.
func (s *fetcherSet) getShareBytes() int { return s.CacheBytes / max(len(s.fetchers), 1) }

// advance runs the timers, and removes the fetchers that are not in use. A read in progress always waits for a fetch.
func (s *fetcherSet) advance() {
	for _, f := range s.fetchers {
		f.startDueFetches()
		f.dropOldChunks()
	}
	s.fetchers = slices.DeleteFunc(s.fetchers, func(f *fetcher) bool {
		return len(f.fetches)+len(f.chunks) == 0 && s.Process.Now >= max(f.nextPollAt, f.nextRetryAt)
	})
}
