package archive

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	revocationPrefix    = keyspace.MetadataPrefix + string(wire.RevocationKind) + "/"
	rolePrefix          = keyspace.MetadataPrefix + string(wire.RoleKind) + "/"
	revocationsPerBlock = 1000
)

// laterRights are the roles and revocations of an archive's latest state.
type laterRights struct {
	roleContents map[string][]byte // by key
	revocations  []*wire.SnapshotObject
}

// ApplyLaterRights keeps WriteBackup from granting what was withdrawn after the Point: it adds the revocations of the archive's
// latest state, and omits each role that differs there. Later grants are not added, because they may be the mistake to undo.
func (r *Replay) ApplyLaterRights(ctx context.Context) error {
	latest, err := r.archive.FindPoint(ctx, Selector{})
	if err != nil || latest.cursor == r.cursor {
		return err
	}
	rights := &laterRights{roleContents: map[string][]byte{}}
	replay := &Replay{Point: latest, MemoryBytes: r.MemoryBytes, Progress: r.Progress}
	err = replay.ReadObjects(ctx, keyspace.MetadataPrefix, keyspace.MetadataPrefix+"\xff", func(objects []*wire.SnapshotObject) error {
		for _, object := range objects {
			object = &wire.SnapshotObject{Key: strings.Clone(object.Key), Content: bytes.Clone(object.Content)}
			if strings.HasPrefix(object.Key, rolePrefix) {
				rights.roleContents[object.Key] = object.Content
			} else if strings.HasPrefix(object.Key, revocationPrefix) {
				rights.revocations = append(rights.revocations, object)
			}
		}
		return nil
	})
	if err == nil {
		r.laterRights = rights
	}
	return err
}

// omitChangedRoles edits objects in place.
func (r *Replay) omitChangedRoles(objects []*wire.SnapshotObject) []*wire.SnapshotObject {
	return slices.DeleteFunc(objects, func(object *wire.SnapshotObject) bool {
		name, isRole := strings.CutPrefix(object.Key, rolePrefix)
		if !isRole || r.laterRights == nil || hasEqualValue(object.Content, r.laterRights.roleContents[object.Key]) {
			return false
		}
		r.Progress.Report(fmt.Sprintf("the role %q is left out, because it was changed or deleted later; set it again if it is needed", name))
		return true
	})
}

func hasEqualValue(firstContent, secondContent []byte) bool {
	var first, second wire.Content
	return wire.Decode(firstContent, &first) == nil && wire.Decode(secondContent, &second) == nil && bytes.Equal(first.Value, second.Value)
}
