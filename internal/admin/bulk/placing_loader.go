package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	anchorsPerRead       = 256
	maxConcurrentLookups = 16
)

// PlacingLoader is a Loader that gives objects which references link one automatic group, so that they start on one
// shard. An object that has a group keeps it. A later row may refer to any object, so from the first link on, the rows wait
// in a temporary file until Finish. An input without links costs nothing.
//
// It places nothing before wire.Version3, because an older server refuses ReadGroups and ignores GroupChange.IsInitial.
type PlacingLoader struct {
	loader *Loader
	rows   *spool // nil before the first link
	graph  linkGraph
}

// NewPlacingLoader returns a PlacingLoader that writes with loader. The caller closes both.
func NewPlacingLoader(loader *Loader) *PlacingLoader {
	loader.hasOptionalGroups = true
	return &PlacingLoader{loader: loader}
}

// Add is Loader.Add.
func (p *PlacingLoader) Add(object Object) error {
	return p.addRow(object.getHeader(), object.encode())
}

// AddLinks takes an object that another loader writes. Loaders that know the same links choose the same groups.
func (p *PlacingLoader) AddLinks(key string, refs []txn.Ref) error {
	return p.addRow(rowHeader{kind: rowLinksOnly}, Object{Key: key, Refs: refs}.encode())
}

// allLinks iterates over the labels and keys of the references that may decide the group of object.
func allLinks(object *wire.SnapshotObject) iter.Seq2[string, string] {
	return func(yield func(label, key string) bool) {
		if object.Placement != nil || !keyspace.IsMovable(object.Key) {
			return
		}
		for label, key := range wire.AllRefs(object.Content) {
			if key != object.Key && !strings.HasPrefix(key, keyspace.SystemPrefix) && !yield(label, key) {
				return
			}
		}
	}
}

func (p *PlacingLoader) addRow(header rowHeader, object *wire.SnapshotObject) (err error) {
	hasLink := false
	for label := range allLinks(object) {
		if p.loader.clusterVersion < wire.Version3 {
			break
		}
		hasLink = true
		p.graph.countLink(label)
	}
	switch {
	case hasLink:
		p.graph.countReferrer()
	case header.kind == rowLinksOnly:
		return nil
	case p.rows == nil:
		return p.loader.queueObject(object, header)
	}
	if p.rows == nil {
		p.rows, err = newSpool()
	}
	if err == nil {
		err = p.rows.appendRow(header, object)
	}
	return cmp.Or(describeTemporaryFileError(err), context.Cause(p.loader.ctx))
}

func describeTemporaryFileError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("placing linked objects needs temporary files; set TMPDIR to a directory with space for the input: %w", err)
}

// Finish returns nil once every object is committed. No object may be added afterwards.
func (p *PlacingLoader) Finish() error {
	if err := p.loader.Flush(); err != nil || p.rows == nil {
		return err
	}
	if err := p.graph.allocate(); err != nil {
		return describeTemporaryFileError(err)
	}
	for _, step := range []func() error{p.findComponents, p.chooseGroups, p.writeRows, p.placeReferents} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// Close removes the temporary files.
func (p *PlacingLoader) Close() {
	if p.rows != nil {
		_ = p.rows.file.Close() // its content is not needed
	}
	p.graph.arrays.close()
}

// visitRows is spool.visitRows until the loader fails.
func (p *PlacingLoader) visitRows(visit func(rowHeader, *wire.SnapshotObject)) error {
	return p.rows.visitRows(func(header rowHeader, object *wire.SnapshotObject) error {
		visit(header, object)
		return context.Cause(p.loader.ctx)
	})
}

func (p *PlacingLoader) findComponents() error {
	err := p.visitRows(func(_ rowHeader, object *wire.SnapshotObject) {
		for label, key := range allLinks(object) {
			p.graph.addLink(object.Key, label, key)
		}
	})
	if err == nil {
		p.graph.findComponents(p.loader.shardCount)
	}
	return err
}

// chooseGroups gives each anchor the group that it has in the cluster, or else the one that lies on its directory
// shard. A group that its row declares replaces either.
func (p *PlacingLoader) chooseGroups() error {
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentLookups)
	var keys []string
	var anchors []*node
	startLookup := func() {
		lookupKeys, lookupAnchors := keys, anchors
		keys, anchors = nil, nil
		lookups.Go(func() error { return p.readGroups(lookupKeys, lookupAnchors) })
	}
	visitKey := func(key string) {
		member, anchor := p.graph.findMember(key)
		if member == nil || member != anchor || anchor.isVisited {
			return
		}
		anchor.isVisited, anchor.group = true, keyspace.GetImplicitGroup(key)
		if keys, anchors = append(keys, strings.Clone(key)), append(anchors, anchor); len(keys) == anchorsPerRead {
			startLookup()
		}
	}
	hasDeclaredGroups := false
	err := p.visitRows(func(_ rowHeader, object *wire.SnapshotObject) {
		hasDeclaredGroups = hasDeclaredGroups || object.Placement != nil
		visitKey(object.Key)
		for _, key := range allLinks(object) {
			visitKey(key)
		}
	})
	startLookup()
	if err = cmp.Or(err, lookups.Wait()); err != nil || !hasDeclaredGroups {
		return err
	}
	return p.visitRows(func(_ rowHeader, object *wire.SnapshotObject) {
		if member, _ := p.graph.findMember(object.Key); member != nil && object.Placement != nil {
			member.group = object.Placement.Group
		}
	})
}

// readGroups sets the groups of those anchors that have one. An import needs no right to read them, and no shard but
// those of its own rows.
func (p *PlacingLoader) readGroups(keys []string, anchors []*node) error {
	err := Retry(func() error {
		groups, err := p.loader.engine.ReadGroups(p.loader.ctx, keys)
		for index, group := range groups {
			anchors[index].group = cmp.Or(group, anchors[index].group)
		}
		if errors.Is(err, txn.ErrPermissionDenied) || errors.Is(err, txn.ErrUnavailable) {
			return nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("read the groups of %d referenced objects: %w", len(keys), err)
	}
	return nil
}

func (p *PlacingLoader) writeRows() error {
	err := p.visitRows(func(header rowHeader, object *wire.SnapshotObject) {
		member, anchor := p.graph.findMember(object.Key)
		if member != nil {
			member.isPlaced = true
		}
		if member != nil && object.Placement == nil && header.kind != rowDelete && keyspace.IsMovable(object.Key) {
			object.Placement = &wire.Placement{Group: anchor.group}
		}
		if header.kind != rowLinksOnly {
			_ = p.loader.queueObject(object, header) // visitRows returns its error
		}
	})
	return cmp.Or(err, p.loader.Flush())
}

// placeReferents sets the groups of the members that were written before the first link, or are not in the input.
func (p *PlacingLoader) placeReferents() error {
	if !p.graph.hasUnplacedMember() {
		return nil
	}
	mover := p.loader.newSibling()
	defer mover.Close()
	err := p.visitRows(func(_ rowHeader, object *wire.SnapshotObject) {
		for _, key := range allLinks(object) {
			if member, anchor := p.graph.findMember(key); member != nil && !member.isPlaced && keyspace.IsMovable(key) {
				member.isPlaced = true
				// Flush returns its error.
				_ = mover.queueObject(&wire.SnapshotObject{Key: key, Placement: &wire.Placement{Group: anchor.group}}, rowHeader{kind: rowGroupOnly})
			}
		}
	})
	if err = cmp.Or(err, mover.Flush()); errors.Is(err, txn.ErrPermissionDenied) {
		return nil // an import needs no right to the objects that it only refers to
	}
	return err
}
