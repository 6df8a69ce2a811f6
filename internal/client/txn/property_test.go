package txn

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// applyAdd is the definition of an Add, in unbounded arithmetic.
func applyAdd(value *big.Int, delta int64, lower, upper *int64) (isValid bool) {
	value.Add(value, big.NewInt(delta))
	return value.IsInt64() && (lower == nil || value.Int64() >= *lower) && (upper == nil || value.Int64() <= *upper)
}

func TestMergedAddEqualsSequenceOfAdds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawValue := func() int64 { // wraps around, so that it is near 0 or either limit
		return []int64{0, 0, math.MaxInt64}[random.IntN(3)] + random.Int64N(9) - 4
	}
	for range 200_000 {
		start := drawValue()
		value, deltaSum, expectedValid := big.NewInt(start), new(big.Int), true
		var merged *wire.Add
		isDeltaExact := true
		for range 1 + random.IntN(3) {
			delta := drawValue()
			var lower, upper *int64
			var bounds []Bound
			if random.IntN(3) == 0 {
				lower = new(drawValue())
				bounds = append(bounds, Min(*lower))
			}
			if random.IntN(3) == 0 {
				upper = new(drawValue())
				bounds = append(bounds, Max(*upper))
			}
			expectedValid = applyAdd(value, delta, lower, upper) && expectedValid
			isDeltaExact = applyAdd(deltaSum, delta, nil, nil) && isDeltaExact
			if merged = mergeAdd(merged, delta, bounds); merged == nil {
				break
			}
		}
		actual := big.NewInt(start)
		isValid := merged != nil && applyAdd(actual, merged.Delta, merged.Min, merged.Max)
		if isValid != (expectedValid && isDeltaExact) || (isValid && actual.Cmp(value) != 0) {
			t.Fatalf("from %d, %v gives %v (valid: %t), expected %v (valid: %t)", start, merged, actual, isValid, value, expectedValid)
		}
	}
}

func TestCacheStaysBoundedAndReturnsStoredCopies(t *testing.T) {
	const capacityBytes = 64 << 10
	random, cache := rand.New(rand.NewPCG(2, 2)), NewCache(capacityBytes)
	hitCount := 0
	for version := uint64(1); version < 50_000; version++ {
		key := fmt.Sprint(random.IntN(300))
		cache.store(key, body{content: bytes.Repeat([]byte(key), random.IntN(200)), version: version}, false)
		key = fmt.Sprint(random.IntN(300))
		if found, isCached := cache.lookUp(key, keyspace.HashKey(key), nil); isCached {
			if hitCount++; len(bytes.ReplaceAll(found.content, []byte(key), nil)) > 0 {
				t.Fatalf("key %s has content %q", key, found.content)
			}
			cache.invalidateHash(keyspace.HashKey(key), found.version+random.Uint64N(2))
		}
		usedBytes, s := 0, &cache.stripes[0]
		for i := range s.slots {
			if used := &s.slots[i]; s.find(used.hash) == used { // an unreachable slot upsets the sum
				usedBytes += slotOverheadBytes + cap(used.data)
			}
		}
		if usedBytes > capacityBytes || usedBytes != s.countUsedBytes() {
			t.Fatalf("%d bytes are used and %d counted", usedBytes, s.countUsedBytes())
		}
	}
	if hitCount < 5000 {
		t.Fatalf("got %d hits", hitCount)
	}
}

func TestInvalidatedCopiesDoNotGrowTheCache(t *testing.T) {
	const keptCount = 500
	cache := NewCache(stripeBytes)
	for i := range 20 * keptCount {
		key, version := fmt.Sprint(i), uint64(i+1)
		if cache.store(key, body{content: []byte(key), version: version, hot: i%100 == 1}, false); i%20 != 0 {
			cache.invalidateHash(keyspace.HashKey(key), version+1)
		}
	}
	for i := range 20 * keptCount {
		key := fmt.Sprint(i)
		found, isCached := cache.lookUp(key, keyspace.HashKey(key), nil)
		if isCached != (i%20 == 0) || isCached && string(found.content) != key || found.hot != (i%100 == 1) {
			t.Fatalf("key %s has the copy %+v (cached: %t)", key, found, isCached)
		}
	}
	if slotCount := len(cache.stripes[0].slots); slotCount > 4*keptCount {
		t.Fatalf("the table has %d slots for %d copies", slotCount, keptCount)
	}
}

func TestCacheOrdersVersions(t *testing.T) {
	cache, hash := NewCache(1<<20), keyspace.HashKey("a")
	store := func(b body) func() { return func() { cache.store("a", b, false) } }
	invalidate := func(version uint64) func() { return func() { cache.invalidateHash(hash, version) } }
	for step, test := range []struct {
		action          func()
		expectedVersion uint64 // 0: not cached
	}{
		{store(body{version: 5, readIndex: 20}), 5},
		{store(body{version: 4, readIndex: 4}), 5},
		{invalidate(5), 5},
		{store(body{version: 6, readIndex: 6}), 6},
		{invalidate(8), 0},
		{store(body{version: 7, readIndex: 7}), 0},
		{store(body{version: 8, readIndex: 8}), 8},
		{invalidate(math.MaxUint64), 0},
		{store(body{version: 8, readIndex: 8}), 8},
		{store(body{version: 9, readIndex: 9, speculativeBallot: 1}), 0},
		{store(body{version: 1, readIndex: 30, absent: true}), 1},
		{store(body{version: 9, readIndex: 9}), 1},
		{invalidate(31), 0},
	} {
		test.action()
		if found, _ := cache.lookUp("a", hash, nil); found.version != test.expectedVersion {
			t.Fatalf("step %d: got version %d, expected %d", step, found.version, test.expectedVersion)
		}
	}
	store(body{version: 40})()
	if _, isCached := cache.lookUp("a colliding key", hash, nil); isCached {
		t.Fatal("the copy of another key was returned")
	}
}

func FuzzDecodeObject(f *testing.F) {
	f.Add(encodeContent([]byte("value"), []Ref{{"label", "key"}, {"", "other"}}))
	f.Add([]byte{0x12, 0x05, 0x0a})
	f.Fuzz(func(t *testing.T, content []byte) {
		object, err := decodeObject("key", content, nil, 1)
		var expected wire.Content
		if err != nil || wire.Decode(content, &expected) != nil || slices.Contains(object.Refs, Ref{}) {
			return
		}
		var actual wire.Content
		if err := wire.Decode(encodeContent(object.Value, object.Refs), &actual); err != nil || !bytes.Equal(actual.Value, expected.Value) ||
			!slices.EqualFunc(actual.Refs, expected.Refs, func(a, b *wire.Ref) bool { return a.Label == b.Label && a.Key == b.Key }) {
			t.Fatalf("got %v, %v; expected %v", &actual, err, &expected)
		}
	})
}

// FuzzPutChecksEachReference compares the single check of encodeChecked with one per reference.
func FuzzPutChecksEachReference(f *testing.F) {
	for _, text := range []string{"", "plain", "é", "\xc3", "\xa9", "\x00key", strings.Repeat("a", 195), strings.Repeat("é", 512), strings.Repeat("a", 1025)} {
		f.Add(text, "key", "label")
		f.Add("label", text, "\xa9")
		f.Add("label", text, "")
	}
	f.Fuzz(func(t *testing.T, label, key, nextLabel string) {
		engine, _ := newScriptedEngine(t)
		refs := []Ref{{label, key}, {nextLabel, "next"}}
		expected := CheckObject("a", nil, refs, nil)
		err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
			if err := tx.Put("a", []byte("\xff"), refs...); err != nil {
				return err
			}
			if object, err := tx.Get("a"); err != nil || !slices.Equal(object.Refs, refs) {
				t.Errorf("read the references %q with error %v, expected %q", object.Refs, err, refs)
			}
			return nil
		})
		if fmt.Sprint(err) != fmt.Sprint(expected) {
			t.Fatalf("got the error %v, expected %v", err, expected)
		}
	})
}

func FuzzUnmarshalAttempt(f *testing.F) {
	f.Add("1f-00000000000000aa.0000000000000007.AQI")
	f.Add("not an attempt")
	f.Fuzz(func(t *testing.T, text string) {
		var first, second Attempt
		if first.UnmarshalText([]byte(text)) == nil && (second.UnmarshalText([]byte(first.String())) != nil || first != second) {
			t.Fatalf("%q does not survive a round trip", text)
		}
	})
}

func FuzzFindPrefixEnd(f *testing.F) {
	f.Add("/", "/x")
	f.Add("\ud7ff", "\ue000")
	f.Add("\U0010ffff", "\U0010ffff\U0010ffff")
	f.Fuzz(func(t *testing.T, prefix, key string) {
		prefix, key = "{t}"+prefix, "{t}"+key
		if !utf8.ValidString(prefix) || !utf8.ValidString(key) {
			return
		}
		if end := keyspace.FindPrefixEnd(prefix); !utf8.ValidString(end) || strings.HasPrefix(key, prefix) != (prefix <= key && key < end) {
			t.Fatalf("prefix %q has end %q, which misplaces key %q", prefix, end, key)
		}
	})
}
