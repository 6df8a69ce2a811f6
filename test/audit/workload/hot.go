package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// maxComputeTime bounds the pause in a long transaction.
const maxComputeTime = 200 * time.Millisecond

// runSkew invites write skew between a hot register's counter and a flag. The counter is a copy of an item: its
// value is the number of that item's version. An adder reads the flag and changes the counter. Other transactions
// read the counter and the register, but never the item itself, and write the flag.
func runSkew(r *Run, group int, isWrite bool) error {
	keys, counter, item := ListSkewKeys(r.Prefix, group), GetSkewCounter(group), DescribeSkewCounter(r.Prefix, group, 0).Item
	register, flag := keys[0], keys[1]
	if isWrite && rand.N(2) == 0 {
		if err := r.ReadItems(item, flag); err != nil {
			return err
		}
		delta := parseVersion(r.Version) - parseVersion(FindAccess(r.Reads, item).Version)
		return errors.Join(r.WriteItem(item), r.tx.Add(register, counter, delta))
	}
	value, err := r.tx.GetCounter(register, counter)
	r.Reads = append(r.Reads, DescribeSkewCounter(r.Prefix, group, value))
	if err = errors.Join(err, r.ReadItems(register, flag)); err != nil || !isWrite {
		return err
	}
	return r.WriteItem(flag)
}

// ListSkewKeys returns the hot register and the flag of runSkew.
func ListSkewKeys(prefix string, group int) []string {
	return []string{ListRegisters(prefix)[group%2], fmt.Sprint(prefix, "flag/", group)}
}

// GetSkewCounter returns the name of the register's counter in runSkew.
func GetSkewCounter(group int) string { return fmt.Sprint("copy", group) }

// DescribeSkewCounter returns the read of the item of which a counter with value is a copy.
func DescribeSkewCounter(prefix string, group int, value int64) Access {
	read := Access{Item: fmt.Sprint(prefix, "counted/", group)}
	if value != 0 {
		read.Version = fmt.Sprint("v", value)
	}
	return read
}

func parseVersion(version string) int64 {
	number, _ := strconv.ParseInt(strings.TrimPrefix(version, "v"), 10, 64) // 0 for the initial version
	return number
}

// runPresence creates and deletes one key, and writes a flag on another shard each time. A reader reads the key
// before the flag, so the key can be created and deleted again between its read and its validation. Writers also
// create or delete many neighbours, because absent keys of one shard may share a version.
func runPresence(r *Run, group int, isWrite bool) error {
	key, flag := fmt.Sprintf("%sabsent/{a%d}/", r.Prefix, group), fmt.Sprint(r.Prefix, "presence/", group)
	if isWrite && rand.N(4) == 0 {
		return r.setPresence(ListKeys(128, "%s", key), rand.N(2) == 0)
	}
	objects, err := r.tx.GetMany(key)
	if err == nil {
		err = r.ReadItems(flag)
	}
	if err != nil {
		return err
	}
	exists := objects[0].Exists
	if exists || r.Reads[0].Version != "" {
		r.Reads[0].Location = fmt.Sprint("exists: ", exists)
	}
	if !isWrite {
		return nil
	}
	r.Writes = append(r.Writes, Access{flag, r.Version, fmt.Sprint("exists: ", !exists)})
	return errors.Join(r.putVersion(flag), r.setPresence([]string{key}, !exists))
}

func (r *Run) setPresence(keys []string, exists bool) (err error) {
	for _, key := range keys {
		if exists {
			err = errors.Join(err, r.tx.Put(key, nil))
		} else {
			err = errors.Join(err, r.tx.Delete(key))
		}
	}
	return err
}

// runLong reads a hot register, computes, and then reads further registers. One in four of the writers writes.
func runLong(r *Run, group int, isWrite bool) error {
	registers := ListRegisters(r.Prefix)
	if err := r.ReadItems(registers[group%2], registers[2+group]); err != nil {
		return err
	}
	time.Sleep(rand.N(maxComputeTime) >> rand.N(4))
	return r.AccessItems(ChooseSome(registers[2+GroupCount:], 4), isWrite && r.Epoch%4 == 0)
}

// runWide reads most registers. One in four of the writers writes some of them.
func runWide(r *Run, _ int, isWrite bool) error {
	registers := ListRegisters(r.Prefix)
	if err := r.ReadItems(registers[:registerCount-rand.N(12)]...); err != nil || !isWrite || r.Epoch%4 != 1 {
		return err
	}
	return r.WriteItem(ChooseOne(r.Reads).Item)
}

// ListPermanentKeys returns the keys of group that exist from the start of a run.
func ListPermanentKeys(prefix string, group int) []string {
	return append(ListTrucks(prefix, group), GetDepotKey(prefix, group), ListRegisters(prefix)[group])
}

// runMoves moves hot objects without reading them.
func runMoves(r *Run, group int, isWrite bool) (err error) {
	if !isWrite {
		return r.ReadItems(ChooseSome(ListRegisters(r.Prefix), 12)...)
	}
	for _, key := range ChooseSome(ListPermanentKeys(r.Prefix, group), 2) {
		err = errors.Join(err, r.moveObject(key))
	}
	return err
}

// isLeftToPlacement reports whether key never gets a group, so that only automatic placement moves it.
func isLeftToPlacement(key string) bool { return key[len(key)-1]%2 == 1 }

// ListAutomaticKeys returns hot keys that only automatic placement moves.
func ListAutomaticKeys(prefix string) []string {
	keys := ListRegisters(prefix)
	for group := range GroupCount {
		keys = slices.Concat(keys, ListTrucks(prefix, group), ListCopies(prefix, group))
	}
	return slices.DeleteFunc(keys, func(key string) bool { return !isLeftToPlacement(key) })
}

func (r *Run) moveObject(key string) error {
	if isLeftToPlacement(key) {
		return nil
	}
	r.MoveCount++
	return r.tx.SetGroup(key, ChooseOne(append(ListKeys(6, "group"), "")))
}
