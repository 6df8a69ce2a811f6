package watch

// IsWatched reports whether PublishChange needs the writes of shard. Executors may call it in parallel.
func (p *Publisher) IsWatched(shard uint32) bool { return p.shards[shard] != nil || p.history != nil }

// AreCountersWatched reports whether PublishChange needs the adds of shard. Executors may call it in parallel.
func (p *Publisher) AreCountersWatched(shard uint32) bool {
	return p.history != nil || p.shards[shard] != nil && !p.shards[shard].counters.isEmpty()
}
