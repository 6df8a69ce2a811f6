package mixedload

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// keyTable maps the model's keys to the store's.
type keyTable struct {
	names []string // by model.Key
	// prefixes has, by model.Key, the key's start through its {tag}, if it has one. Scans and watches use them.
	prefixes []string
}

// drawKeys finds names with the shards and deletion buckets that p specifies.
func drawKeys(r random, config Config, p *profile) (table keyTable) {
	shards := r.Perm(config.ShardCount)
	for index := range p.KeyCount {
		tag := index % p.TagCount
		prefix := findName(fmt.Sprintf("m{%d.", tag), "}/", func(name string) bool {
			return int(keyspace.FindShard(name, uint32(config.ShardCount))) == shards[tag%len(shards)]
		})
		if config.MovesObjects && tag%3 != 1 {
			prefix = fmt.Sprintf("m%d/", tag)
		}
		start := fmt.Sprintf("%s%02d/", prefix, index)
		if config.UsesSizeLimits && r.drawBool(0.2) {
			start += strings.Repeat("k", keyspace.MaxKeyBytes-len(start)-suffixDigitCount)
		}
		table.prefixes = append(table.prefixes, prefix)
		table.names = append(table.names, findName(start, "", func(name string) bool {
			return !p.SharesDeletionBucket || keyspace.GetDeletionBucket(keyspace.HashKey(name)) == 0
		}))
	}
	return table
}

const suffixDigitCount = 6

// findName returns the first string of start, suffixDigitCount digits and end that isAccepted.
func findName(start, end string, isAccepted func(string) bool) string {
	for number := 100_000; ; number++ {
		if name := start + strconv.Itoa(number) + end; isAccepted(name) {
			return name
		}
	}
}

func (t *keyTable) listKeys() (keys []model.Key) {
	for key := range t.names {
		keys = append(keys, model.Key(key))
	}
	return keys
}

func (t *keyTable) listNames(keys []model.Key) (names []string) {
	for _, key := range keys {
		names = append(names, t.names[key])
	}
	return names
}

func (t *keyTable) findKey(name string) (key model.Key, found bool) {
	index := slices.Index(t.names, name)
	return model.Key(max(index, 0)), index >= 0
}

// selectRange returns the keys that start with prefix and are greater than after.
func (t *keyTable) selectRange(prefix, after string) (keys model.KeySet) {
	for key, name := range t.names {
		if strings.HasPrefix(name, prefix) && name > after {
			keys.Add(model.Key(key))
		}
	}
	return keys
}
