package keyspace

import "fmt"

// FindLayoutKey returns the key of the layout object: the first of a fixed series that is on shard 0.
func FindLayoutKey(shardCount uint32) string {
	for tag := 0; ; tag++ {
		if key := fmt.Sprintf("%slayout/{%d}", SystemPrefix, tag); FindShard(key, shardCount) == 0 {
			return key
		}
	}
}
